# Bug 19: a test failed now and then

**How it showed.** On a busy machine, `prometheus_scrapes_a_subnet_and_sees_it_lose_its_quorum` waited in vain for exactly four series of `tess_rounds_won_total`.

**Cause.** The test was wrong. A node has one series for each rank that has ever won a round, so one round that a backup maker won made it wait for ever.

**Fix.** It counts the nodes that export each metric, which is what it meant to check.

**Test.** The same test. Whether a backup maker wins is up to the machine, so it now also checks a histogram, of which every node always has several series. With that the old
check fails every time.

Its last step sent a read through `tess read`, to see a refusal counted. Since bug 4's fix, `tess` sends no read without 2f + 1 certificates, so the test posts the read itself.

**Cost.** None.

**Independent attack.** The new check is as strict as the old: it demands all four nodes for each metric. It passed on a machine with a load of over 50.
