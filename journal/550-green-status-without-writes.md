# A green status while writes fail (K50)

**Found by** a reviewer (a model) in a browser.

**Cause and fix.**

- On links of 0.05 Mbit/s, views were often under 3 s old while writes timed out. `/ready/write` now also fails for 6 s after a request has timed out at that node, or until another commits there.
- The page ignored a full table. Its banner now warns.
- A lookup of `.` changed the URL's path, and a slow one left the previous answer. The page now names the invalid address, clears the answer, and shows only the newest lookup's.

**Not fixed.** With all links between two halves cut but one, the nodes at that link reach all others and show a positive margin, although no election can succeed. Their `/ready/write` fails by the view's age.

**Cost.** A node can stay unready for 6 s after a short outage.

**Tests.** `report_timed_out_request_until_next_receipt`, and `test_status_page.py`. `commit_or_report_no_quorum_when_one_link_joins_two_halves` is the expected failure.
