# An own MRT decoder, and what an import refuses

**Problem.** An import becomes the certified table of a fleet. A route that is silently missing or wrong is worse than a refusal.

**Option 1: bgpkit-parser 0.23**, the planned library. Its source (read, not run) shows that it is built for analysis, where reading on is right:

- `parse_rib_afi_entries` logs a warning at a corrupt entry and returns the entries before it as a success.
- `parse_nlri_list` takes a leading zero byte as an ADD-PATH identifier. A default route followed by other prefixes starts with exactly that byte.

**Option 2, chosen: decode only what a route needs** (framing, peers, NLRI, NEXT_HOP, MP_REACH_NLRI, MP_UNREACH_NLRI, MED) and check every length. It reads
the 558,680 rows of `ris.rrc06.ribs.1427846400.gz` in 0.47 s in the dev profile, so no speed work followed.

**Check.** The final tables (prefix, next hops, metric) of up to three peers per file were compared with a replay of `bgpdump -m` on 27 files: three collector
files from libbgpstream, 12 from bgpdump's `test_data`, and mrtparse's 12 samples from BIRD, Quagga and OpenBGPD. 19 agreed at once. The other 8:

| Files | Finding | Now |
| --- | --- | --- |
| `bird_bgp`, `bird6_bgp` | BIRD 1.x logs ADD-PATH under the plain subtypes. bgpdump prints nonsense such as `24.0.0.0/1`. My first version refused these files, but path 1 of 10.0.0.0/24 would have parsed cleanly as three default routes, a /1 and a /10. | A list that starts with *two* zero bytes has path identifiers. No speaker lists the default route twice. |
| `bird-mrtdump_rib`, `bview.ipv4_unicast_add_path` | Connected routes have no next hop. bgpdump prints 255.255.255.255. | Skipped and counted |
| `bird6-mrtdump_rib`, `bview.ipv6_unicast_add_path` | No route has a next hop. Without `--peer` my first version would have imported nothing, successfully. | An error that says so |
| `openbgpd_rib_table-mp` | bgpdump prints nothing. The file has the local address where I expected the peer's. | Read, with the same peers and row counts as that daemon's TABLE_DUMP_V2 file |
| `updates.nlri_mask_trailing_bits` | The NLRI ends in a truncated prefix, which bgpdump ignores. | Refused |

**Session resets** are ignored, as in a replay of bgpdump's rows. A collector's session state says nothing about whether the operator wants the routes.

**CSV.** Of 44 generated variants of a sample, 24 gave the expected result, 16 were refused with their cause, and 4 had data removed on purpose and gave
the matching result. None was misread. Two refusals were of ordinary forms. `5E+00` as a metric stays refused, since a spreadsheet rounds in that form. An extra
`Remarks` column is now accepted, but unknown columns in general are not: ignoring `action` would announce withdrawn routes, and ignoring `metirc` would
zero every metric.
