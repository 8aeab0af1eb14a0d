# Bug 196: the storefront never watched again if its worker's script could not be fetched once

**How it showed.** A tester of the clients made `pairing-worker.js` unavailable for the first second of a visit. The page showed no seats, tickets or balance until it was reloaded.

**Cause.** A proof that could not be checked ended the subscription, and with it the watch.

**Fix.** That failure has a class of its own, and on it `Client.watch` subscribes again after 1 s, which fetches the script again. A single read or call still ends with an error, on which its caller can act.

**Test.** "seats and balance are shown once the worker's script can be fetched", seen to fail without the fix. The tester's page now shows both.

**Cost.** While the script is missing, each watch subscribes once a second. If it is never served, a watch waits and no longer throws, so only the browser's own log and failing reads say why.

**Independent attack.** It held in Chromium.
