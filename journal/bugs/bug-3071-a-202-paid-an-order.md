# Bug 3071: a firewall's 202 paid an order

**How it showed.** A firewall answered a charge with 202 and a challenge, and passed nothing on. The checkout example marked the order as paid.

**Cause.** The bridge took every 2xx for a last word, and the examples took it for done.

| Option | Verdict |
|---|---|
| Mend only the examples and the manual | Every deployed copy of them stays wrong, and a method that takes no `status`, like the newsletter's, cannot tell |
| Never pass a 202 on | Providers of mail answer so when they have taken a message, and Gatehouse settles it by the ledger |
| **Only 200, 201 and 204 by default, and `also_final` for others** | Chosen. A webhook that needs the setting gets repeats under one key, and a warning that names it |

The examples also check the status themselves. The auction house's server took the bridge's own 202, which means pending, for a member who had joined. It, its page, the storefront and the console now ask for 200.
A firewall that answers 200 cannot be told from the webhook, except by a cell that checks the body.

**Tests.** `a_202_ends_an_entry_only_if_the_settings_say_so`, `an_order_is_paid_only_by_an_answer_that_says_so_and_can_be_read`, and the checkout's own.
