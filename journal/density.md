# Thirteen gigabytes a worker

## The question for a cluster

At a tenth of the size on one machine, files are in memory and the network is loopback. So that cannot say what a real disk and a real network make of these:
the CPU for a payment whose row is read from disk, the wait when a standby with a cold cache takes over, and the time to copy or download 10 GB beside the traffic.
Twelve workers, each with a disk of its own, are the fewest at which a lost machine's neighbours are a minority. The store needs twelve more machines, since each disk holds only one task's checkpoint with room to spare.
