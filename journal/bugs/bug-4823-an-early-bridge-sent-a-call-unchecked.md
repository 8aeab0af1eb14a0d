# Bug 4823: a bridge that started before its subnet sent an open call unchecked

**Found by** a tester, who started the bridge while the subnet was down. The paid order was later sent to an older release, used up its nonce, and could not be resent.

**Cause.** The check at the start gave up after 5 s, and its error was taken for "nothing is lost".

**Fix.** The check has no limit, and [holds up only its own cell](bug-4826-an-open-call-ran-on-an-older-release.md). The bridge serves at once. The open calls get 504 meanwhile, and new calls to that cell 503.

**Test.** `an_open_order_is_not_sent_until_its_subnet_shows_whether_it_was_restored`.

**Cost.** That of bug 4826. A subnet that is down no longer delays the start by 5 s.
