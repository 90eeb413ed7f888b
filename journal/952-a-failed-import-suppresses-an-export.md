# A failed import suppressed the export of another gateway's route

**Found by** the connector tester (a model). Two routers announced one route. The first gateway's request failed in a partition, and the second gateway wrote the route. After the first router had withdrawn its own, it never got the certified one.

**Cause.** The claim of a failed request stays, since the request can still be decided. The exporter left out every route that equaled a claimed one, whoever had written the entry.

**Fix.** It leaves out a claimed route only if the entry is the gateway's, by the importer's rule.

**Cost.** When a command repeats an imported route, the router gets a copy until the gateway has written it again. That copy loses to the router's own route.

**Test.** `export_equal_route_of_other_writer_after_failed_import`.
