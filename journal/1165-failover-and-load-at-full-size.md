# Failover and load at full size

**Question.** The standby, the forward window, the client's budget of copies and the drain before a seal were built on 16 real nodes and on 120 simulated ones. Do they hold on 120 real nodes with
40,080 subscribers, where hosts lose processor time in bursts? One machine cannot run that.
