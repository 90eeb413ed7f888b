# A former IPv6 source keeps its pin (open)

**Found by** the last operations tester (a model). After the sources had moved, a certified discard route for a former source on the relay's own link never reached the kernel.

**Cause.** A regression of entry 891. The file `pins` does not say whether an address was pinned as a gateway or as a source, so every covered IPv6 neighbor keeps its pin.

**Fix.** None is built. It needs that flag in `pins`. Entry 891 stays, since a relay that is cut off for good is worse.

**Test.** `remove_pin_of_former_ipv6_source_on_link` is an expected failure.
