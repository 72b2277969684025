n=$(cat n 2>/dev/null || echo 0); echo $((n+1)) > n
[ $n = 0 ] && date +%s > t0
[ $(( $(date +%s) - $(cat t0) )) -gt 430 ] && exit 0
[ $n = 1 ] && export LONG_REST=1
rm -rf run; timeout 420 target/release/wardround-sim sim scenarios/larkspur_links.toml --keep run --report r.json > out 2>&1
tail -4 out | cut -c1-200
python3 - <<'P'
import json,glob,collections as C
a=max(([json.loads(l) for l in open(f)] for f in glob.glob('run/audit/*.jsonl')+glob.glob('run/nodes/*/audit/audit.jsonl')),key=len,default=[])
print([(l['round'],l.get('reason')) for l in a if l['kind']=='aborted'],'batches',dict(C.Counter(r for r,_ in {(l['round'],l['at']) for l in a if l['kind']=='accepted'})))
r=json.load(open('r.json'))
print({k:r[k] for k in('wall_s','aborted_rounds','repeated_rounds','elections','coordinator')},str(r['stepped_aside'])[:400],[(v['seconds'],v['counted'],v['bits_up']) for v in r['versions']],r['site'])
P
rm -f r.json
