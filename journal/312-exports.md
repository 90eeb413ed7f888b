# Exports that cannot destroy routes

## An interrupted export

`--replace` took an export that Ctrl-C had cut short, and withdrew 50,001 of 50,002 routes. Standard output is line-buffered, so every cut fell between two rows.

| Option | Why not |
| --- | --- |
| A trailer, or a row count in a comment | Changes the CSV that scripts read |
| `--output FILE` with a rename | Does nothing for `> FILE`, which is what people type |
| A signal handler | Misses SIGKILL and a full disk |

The complete output is byte for byte what it was. In a regular file the header is written last, over a marker of equal length. In a pipe each write is at most
`PIPE_BUF` bytes, so it is atomic, and ends one byte into a row. A file that something else has truncated meets the limit on withdrawals.

## Routers

`ip route replace` matches on prefix and metric, whatever the protocol. With the route's own metric, it replaced connected and default routes. The metric now is a
high constant plus the next hop's index. That also lets a later export replace a route whose metric has changed.

`ip -batch` stops at the first gateway that is on no link, and a batch file cannot ask for `-force`. Omitting such gateways would be wrong for a file that is meant
for another host, so they go last.

BIRD 2.0.12 was run in a network namespace, with one unusable primary and one usable backup per route:

| Primary | With `check link on` |
| --- | --- |
| No carrier; on no link; loopback; broadcast | The backup is installed |
| IPv4-mapped, for an IPv6 prefix | The kernel refuses it and nothing is installed, so the export now omits it |
| The router's own IPv6 address | Nothing is installed. The export cannot know that address. |
