# Wrong statements in the manual (K53)

**Found by** a reader (a model) who compared the manual with the journal and the code.

| Page | Error | Cause |
| --- | --- | --- |
| security.md | Curlew evaluates the Ed25519 equation itself. | That code was withdrawn in 371, and the sentence stayed. |
| performance.md | One faulty proposer keeps P5, and no run violated P4. | The summary omitted the runs of 482 and 485. |
| storage.md | `*.damaged` files are safe to delete. | They can hold the only copy of the table (522). |
| deployment.md | No minimum MTU. | The mesh sends 1,200 bytes without path MTU discovery. |

Each page is corrected. No program changed, and no test applies.
