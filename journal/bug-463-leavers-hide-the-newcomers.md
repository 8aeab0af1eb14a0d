# Bug 463: lying leavers can keep a client with the founding file from the newcomers (open)

**How it showed.** In the outside check's run `leave13`, at 65f96082 and a load average of about 120, twelve of 13 founders had been replaced. All twelve went on running, with the lie `corrupt`. `tess call`, with only the founding file
and no gateway, gave up after 20 s: "it takes 5 sources to tell the present height of subnet 0, and only 1 answered". The thirteenth founder served, and [operations.md](../docs/operations.md#replacing-members) says that one is enough.
The same call succeeded with four and with eight such leavers, and through a gateway. No wrong answer was shown. The run had passed at 95ed8962, where eight of the twelve were honest.

**Cause.** It has not been traced. The client reads the subnet's epoch from any one source, at any height, for 3 s at a time. So we think that it either took a leaver's old state for the present one, or ran out of time before it came to the member.

**Why it is open.** It was found in the last run. A fix would ask every listed source for the epoch at once, and take the highest that is proved. Until then, give new clients what `tess network-file` prints.

**Test.** Only that run, and not every time.
