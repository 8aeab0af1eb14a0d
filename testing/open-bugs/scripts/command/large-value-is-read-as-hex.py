"""Bug 1031. `tess read` and the bridge give a legal value of 60,000 seats as hex, with no warning."""

from lib import Bridge, Net, owner, verdict

Net((1,)).with_till()
owner("call till lay_out 60000")
status, answer = Bridge().ask("/read/till/chart")
values = [owner("read till chart").json["value"], answer.get("value")]
verdict(
    any(isinstance(it, str) for it in values),
    "a list of seats from each",
    f"{[str(it)[:40] for it in values]}, with status {status}",
)
