# A forced recovery discarded a survivor that returned during the run

**Found by** the operations tester (a model). A survivor came up after the survey, at its new address or with a slow link. The command exited with 0, and 60,000 saved routes were gone.

**Cause.** "Unreachable" was decided once, and then excused every later failure of that node.

**Fix.** The coordinator keeps calling each unreachable host, at both addresses. Without a sealed quorum, any answer ends the run before the file is signed, or before it is sent. The rerun surveys that host.
Surveying it within the run would repeat every step since, which is what a rerun does.

**Cost.** One more run. A node that returns after the file is sent still loses its table.

**Test.** `keep_table_of_survivor_that_returns_after_survey`.
