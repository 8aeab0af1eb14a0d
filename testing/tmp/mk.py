import sys,json
# mk.py IN OUT END_S KEEP_READS AT:FAULT...
src,dst,end,reads=sys.argv[1:5]; faults=sorted((int(float(a)*1e6),f) for a,f in (x.split(':') for x in sys.argv[5:]))
with open(dst,'w') as o:
    for i,l in enumerate(open(src)):
        if i:
            at=int(l[l.index(':')+1:l.index(',')])
            while faults and faults[0][0]<=at: t,f=faults.pop(0); o.write(json.dumps({"at_us":t,"fault":f,"subnet":0,"nodes":[3]})+"\n")
            read='"look"' in l or '"tickets"' in l
            if read and reads=='0' and i%200: continue
            if not read and at>float(end)*1e6: continue
        o.write(l)
