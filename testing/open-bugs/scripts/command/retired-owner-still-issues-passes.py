"""Bug 1044. An owner requires passes, and hands the tenant over. The retired key's passes still work."""

from lib import Net, owner, tess, verdict

net = Net((1,)).with_till()
heir, stranger = net.user("heir"), net.user("stranger")
owner("passes require")
net.order(f"owners {heir}", by=("owner", "heir"))
issued = tess(f"passes issue {stranger} --dir owner", check=False).out.strip()
call = tess(f"call till pay 1 --pass '{issued}' --dir stranger", check=False)
verdict(call.code == 0, "a new pass from the retired key admits nobody", call.said)
