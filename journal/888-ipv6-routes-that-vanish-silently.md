# IPv6 routes that vanished silently (CN6)

**Found by** the connector tester (a model). With `skip_notify_on_dev_down=1`, a next hop stayed selected for two minutes after IPv6 was disabled on its link.

**Cause.** Only a disabled link or a deleted IPv4 address made the relay list the routes again.

**Fix.** So does a link that loses its last IPv6 address. Doing it for every deleted address would list a full table whenever a temporary address expires.

**Test.** `expect_lost_routes_after_link_loses_its_ipv6_addresses`. It is a unit test, since a user namespace lacks that setting. The tester's script passes on a real kernel.
