# Route files with two readings

**Problem.** Reviews imported files that gave a wrong table with exit code 0: a default route from a path identifier, a route that a later dump had
removed, a backup in place of its primary. In each, the reader had picked one of two readings without evidence.

## Unmarked ADD-PATH

| Option | Result |
| --- | --- |
| Two leading zero bytes mean path identifiers (journal 065) | Right only below 65,536. Path 65,536 of a /24 reads as two default routes, a /1 and the /24. |
| Prefer identifiers whenever the list parses with them | Rejected on paper: every plain list of two /24s does. |
| Refuse every list with two readings | Rejected for the same reason. |
| **Decide per session and family** | One list with a single reading, or the OPEN message, decides all lists. An undecided session is refused only if the plain reading adds an implausible prefix. |

Path 1,000,000 of 10.0.0.0/8 has the same bytes as the valid list 0.0.0.0/0, 66.64.0.0/15, 10.0.0.0/8, so no rule for one message can be right. One case stays
undetectable: a session without an OPEN message whose identifiers all look like ordinary prefixes.

## Appended dumps

My first idea was to clear everything at each PEER_INDEX_TABLE. BIRD's samples in mrtparse have separate dumps per family under one view name, so
that would drop IPv4 from a concatenation. A dump now replaces the earlier dump of its view that shares a family with it.

TABLE_DUMP and `bgpdump -m` mark no start. Timestamps do not give one: BIRD's sample has a gap of 3 s inside a dump, and `bgpdump -t change` prints
other times altogether. TABLE_DUMP's sequence number wraps at 65,536. A repeated entry proves a second dump but not where it starts, so those files are refused.

## Duplicate rows

Merging two CSV rows into a primary and a backup needs an order (by row or by metric?) and drops one metric. "Later rows win" loses the primary. Both guess,
so different routes for a prefix are an error that names both lines.

## Impossible next hops

The rule is in the signers, not in request validity: stored requests must stay valid, and nodes of two versions must agree. `Route::new` cannot hold it either,
since decoders call it. Rust and Python test against one file, `docs/vectors/next-hops.json`.

## Check

For up to six peers of each of 27 MRT files (RIS and RouteViews data, bgpdump's `test_data` and mrtparse's samples), `route diff` against an empty table gave
the same result as the released reader. No UPDATE of those peers was treated as a withdrawal. The `bgpdump -m` text gave the same routes too, or was refused:
BIRD's appended dump, its two unmarked ADD-PATH logs, and OpenBGPD's `table-mp`, of which bgpdump prints nothing.

Of 61 generated variants of a CSV file and 21 of a JSON file, none was misread. Three refusals were of unambiguous forms, which are now accepted: a note of several
lines, and JSON metrics written as `10.0` or `"10"`.
