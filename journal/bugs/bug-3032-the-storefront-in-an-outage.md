# Bug 3032: the storefront promised what an outage could break

**Found by** a tester of the pages, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| With only the wallet's subnet down there was no notice, and a reload dropped a purchase | The notice looked only at the section. A new page cannot sign until it has read its nonce | It looks at both. While an order is unsigned the notice says to keep the page open, and the browser asks before it leaves |
| The notice said that an order would go through, and then the seat was taken | Holds run out in an outage | It says so |
| A pending gift hid a pending purchase, whose money was gone | Pending seats were counted from the lengths of two lists, one of which keeps gifts | They are counted from the purchases' receipts |
| On a wide screen nothing said that a hold had lapsed | That line is hidden where it repeats a receipt | A lapse is shown as a notice |
| A browser that was signed out offered its dead recovery code | Nothing checked | It says that the code no longer works |

**An unsigned order still ends with its page.** The next page lists it as unknown, and nothing is paid.

| Other option, none built | Why not |
|---|---|
| Place the noted order again | The note and the signed call are not written together, and another tab may have finished the call. A top-up or a gift could be made twice |
| Sign without reading the nonce | A key that was used elsewhere would give a call that can never run, and no proof of that |

**Tests.** `outage.test.ts`, on two subnets, and one line of `login.test.ts`. The lapse has none, since a hold lasts minutes.
