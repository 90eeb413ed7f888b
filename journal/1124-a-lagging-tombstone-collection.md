# A lagging tombstone collection

**Problem.** A collection expired every request in flight, stopped writes for 5.4 s, and made each relay download the table ([083](083-tombstone-collection.md)).

| Option for the requests in flight | Assessment; only the last was built |
| --- | --- |
| Sign them again in the new epoch | Such a request may have been decided and withdrawn, and the route would return |
| Let the seal decide all admitted requests | Those on their way to a node still expire |
| **Expire only the epochs before the ending one, and keep that epoch's tombstones** | Every valid request still outranks every removed tombstone |

That takes two epoch changes, 10 s apart, and a second number in the cluster file: `minimum_request_epoch` no longer says which tables predate the collection.
So it needs format 3. A forced recovery keeps the complete collection. The model has the new kind as a third initial state, and both properties hold.

**The pause.** The coordinator, each node's check and each node's entry rebuilt the whole table inside it, the coordinator wrote the table as a proof, and each node logged every removed tombstone.

- A lagging collection removes only tombstones that exist when the plan is checked, apart from a late old withdrawal. So each party computes it then, and joins only the later changes in the pause. That late withdrawal causes the full pass.
- The proof is written only for remote signers.
- The log repeats the tombstones only while a snapshot is unfinished. A later snapshot's log holds no announcement that they superseded.

The cost is a second table in each node's memory from the plan until the epoch ends. After an abandoned run it stays until the next plan.

**Readers.** A follower joins the changes, removes the tombstones and checks the root. The order matters: the seal can decide a withdrawal whose tombstone is collected at once, and no join removes its route.
So the epoch's first change holds such tombstones.

**What the test found.** Only a test with a real archiver showed that the follower reported the view after a collection as a transfer. The archive marked a gap, and relays below another downloaded the table.
Passing the change on then needed care in the relay's log, which would have stored a tombstone that the view lacks.

[1123](1123-connections-that-outlive-an-epoch.md) has the figures of `matrix collect-tombstones`. The three savings in the pause were not measured one by one.
