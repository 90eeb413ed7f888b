# A green status while writes fail (K50)

**Found by** a reviewer (a model) in a browser.

**Cause and fix.**

- On links of 0.05 Mbit/s, views were often under 3 s old while writes timed out. `/ready/write` now also fails for 6 s after a request has timed out at that node, or until another commits there.
- The page ignored a full table. Its banner now warns.
- A lookup of `.` changed the URL's path, and a slow one left the previous answer. The page now names the invalid address, clears the answer, and shows only the newest lookup's.
- With all links between two halves cut but one, the nodes at that link reached all others and showed a margin of 2, although no election could succeed. While no certificate forms, a node now counts relayed paths only if
  the links that it knows give q nodes a quorum each. On 8 real nodes the margin is then -1. Of 60 random topologies of 8 nodes in the simulator, 4 reported a quorum without commits before, and none after.
  Dropping relayed nodes in every outage would be simpler, but would hide their lost disks.

**Cost.** A node can stay unready for 6 s after a short outage. Two halves with one link still commit nothing.

**Tests.** `report_timed_out_request_until_next_receipt`, `fail_write_readiness_after_timeout_despite_fresh_view`, `commit_or_report_no_quorum_when_one_link_joins_two_halves` and `test_status_page.py`.
Each failed with its fix undone. At first, no test covered the readiness check itself, or a late answer to an earlier lookup.
