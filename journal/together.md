# State, Links and World together

## The question

Do the lines State, Links and World hold together, on three subnets of 13 with at least 0.5 GB a node and the cache in the same ratio?

One machine cannot say. Each cold node makes about 20,000 reads a second, and [one disk gives 100,000](bug-330-cold-state-collapses.md), so 39 need about eight disks' worth. They also need 50 to 90 cores.
The smallest cluster that gives each node a disk and a link of its own has 39 hosts and three drivers.
