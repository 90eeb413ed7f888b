# The Python client on an idle host

**Problem.** On a busy host, lookups made 7,900/s (aim 10,000), and the watch lagged by 268 to 836 ms at the median (200). Entry 1140 guessed at a limit per connection.

**That guess was wrong.** On an idle host, lookups make 17,400 to 20,200/s in four runs, with no change to their code but the cache below. The earlier threads had probably waited for a core, which does not count as busy.

## The watch at Peak

| Change | Reason |
| --- | --- |
| Routes share the tuples of up to 32,768 recent next-hop lists | Each part of the changes built its own addresses and tuples. `iter_routes` now takes 10 s, where the busy host needed 24. |
| A route gets its fields without `vars` | That created a dictionary, one more object for the cycle collector |

| Build | The program keeps | Lag in ms: median; p99; maximum | The collector's longest pause | Steal |
| --- | --- | --- | --- | --- |
| The first change | All changed routes | 8; 341; 502 | Not recorded | 5.7% |
| Both | All changed routes | 6; 334; 463 | 405 | 0.5% |
| Both | A sixteenth of them | 5; 27; 54 | 49 | 0.7% |
| Both | A sixteenth of them | 6; 39; 66 | 54 | 4.0% |

So the second change gained nothing that shows. **The lag that remains is the cycle collector's pass over the objects that the benchmark itself keeps,** to check the changes at the end. No code of the event loop runs meanwhile.
A program that reads `TableUpdate.table` instead of copying it stays within the aim, and one that copies it does not.

Removing the objects from the collector's lists would end that, but needs unsafe code, and was not tried.

## The package check

`scripts/test` now installs the wheel, the source distribution and a git URL. Without optimization that took 16 minutes of processor time on an overloaded machine.
