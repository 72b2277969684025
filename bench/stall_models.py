import itertools as I, random, statistics as S
from math import comb
# two poisoners: greedy bench that covers most remaining pairs
for n,b in [(12,2),(12,3),(12,4),(20,3),(20,6)]:
    res=[];benches=[set(I.combinations(x,2)) for x in I.combinations(range(n),b)] if n<20 or b<4 else None
    if not benches: continue
    left=set(I.combinations(range(n),2)); lost=1
    while left:
        x=max(benches,key=lambda s:len(s&left)); res+=[lost]*len(x&left); left-=x; lost+=1
    print('poison',n,b,S.mean(res),max(res), 'keeps quorum at 10%',sum(comb(n-b,k)*.9**k*.1**(n-b-k) for k in range(8,n-b+1)))
# freeing: least difference
for n,q in [(3,3),(4,3),(5,3),(6,3),(6,4),(7,4),(8,5),(8,6),(12,7),(12,8)]:
    t=(n+1)//2+1;u=n-t;U=set(range(u));best=99
    for s in I.combinations(range(n),q):
        s=set(s);ok=sorted(U|(set(range(n+3))-s))
        for k in range(3,len(ok)+1):
            for z in I.combinations(ok,k):
                d=len(s^set(z))
                if d: best=min(best,d)
    print('free',n,q,u,best,max(q-u,0)+max(3-u,0)>=3)
# required site: 5 sites, 10 min training, absence of a hours after dealing
for a in (.5,8,30):
  for w in (5/60,1,24):
    print('missing',a,w,'saved after return min',0 if a<w else 10,'trainings lost',0 if a<w else 5)
# guessing a held-back tensor from keyed hash
import hashlib,time,os
for d in (8,16,22):
    key=os.urandom(32);sec=random.getrandbits(d);h=lambda v:hashlib.blake2b(v.to_bytes(4,'little'),key=key).digest();T=h(sec);t=time.time()
    f=[v for v in range(2**d) if h(v)==T];print('guess',d,f==[sec],round(time.time()-t,2))
# threshold search
for h in (3,4,6,8,12):
    t=(h+1)//2+1
    print('thr',h,t,[any(len(set(a)&set(b)-{0})==0 for a in I.combinations(range(h),k) for b in I.combinations(range(h),k)) for k in (t-1,t)])
# honest holders marked after 2 lost rounds
for p in (.02,.1):
    print('mark',p,1-(1-p)**100-100*p*(1-p)**99,1-sum(comb(100,k)*p**k*(1-p)**(100-k) for k in range(5)))
# claimed records: wait cap w boxes; honest giant lognormal p99/median=20
import math
sig=math.log(20)/2.326
for m in (1,3): print('giant',m,[(w,round(S.NormalDist().cdf(math.log(w/m)/sig),2)) for w in (1.5,2,5,10)])
