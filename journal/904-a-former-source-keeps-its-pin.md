# A former IPv6 source kept its pin

**Found by** the last operations tester (a model). After the sources had moved, a certified discard route for a former source on the relay's own link never reached the kernel.

**Cause.** A regression of entry 891. The file `pins` did not say whether an address was pinned as a gateway or as a source, so every covered IPv6 neighbor kept its pin.

**Fix.** `pins` records each address's role. One that has only been a source loses its pin when it ceases to be one. A flow's port does not tell the role, since a gateway can also be a source, as a name server often is.

**Format.** The roles follow the earlier fields, so an earlier file opens whole. Release `26ff5a0` has no such file, and ignores it. A build between the two refuses the longer record.

**Cost.** An earlier file cannot tell a former source from a former gateway. Such an address counts as a gateway until the relay needs it again, since a relay that is cut off for good is worse. So a former source in such a file keeps its pin, as the reviewer (a model) showed: only unreleased builds wrote those files.

**Tests.** `remove_pin_of_former_ipv6_source_on_link`, `keep_pin_of_former_ipv6_gateway_that_was_also_source`, `restore_pins_from_file_without_roles`.
