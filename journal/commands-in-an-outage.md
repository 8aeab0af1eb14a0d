# Commands in another subnet's outage

**Current.**

**The problem.** While an empty subnet was down, `tess export`, `tess call --trace` and the deployment of a new name all failed. Each asks every subnet.

**A trace** is only a diagnosis, so it now goes on without any subnet but the call's own, and says what it lacks.

**The other two claim that something is absent:** a further cell, or a namesake. We looked for a proof of that on the subnets that are up, and there is none. A subnet admits a tenant on a proof that leaves no mark where it was read,
and creates a cell on its owner's call alone. An earlier proof of an empty subnet says nothing of later blocks.

| Considered | |
|---|---|
| Record each admission on the tenant's other subnets | Reasoned. It needs a second phase for every admission, and does not help a tenant that is admitted everywhere, as most are |
| Give each name a home by its hash, as families do | Reasoned. It helps only deployments, fails for the names whose home is down, and needs a migration of all names |
| Go on with a warning | A file that silently lacks cells may be the only copy |
| **`--without-subnet N`** | Chosen. The user gives their word, and the error names the option |

The option counts only if that subnet is silent for 3 s, so one that is forgotten in a script loses nothing. A name that this machine has seen on that subnet is still refused. The file does not record what was left out, but the command's JSON does.
