import argparse, importlib.machinery, importlib.util, math, os, pickle, subprocess, sys, time, io, contextlib
from concurrent.futures import ThreadPoolExecutor
loader = importlib.machinery.SourceFileLoader("v", sys.argv[1])
v = importlib.util.module_from_spec(importlib.util.spec_from_loader("v", loader)); sys.dont_write_bytecode = True; loader.exec_module(v)
D, FILE = sys.argv[2:4]
plain, asked, names = v.ask, [], {}
def ask(c, sql):
    r, s = plain(c, sql); asked.append((s, sql, r)); return r, s
v.ask = ask
draw = v.queries
def queries(args):
    def note(q): names[q.sql] = f"{q.number}{q.family[:4]}"; return q
    return map(note, draw(args))
v.queries = queries
pid = lambda n: open(f"{D}/{n}/pid").read().strip()
def cpu():
    f = open(f"/proc/{pid('worker-1')}/stat").read().split(); return (int(f[13]) + int(f[14])) / 100
todo = iter(list(queries(argparse.Namespace(run=None, seed=57203, scale=.0025, count=1200))))
def warm(i):
    c = v.connect()
    for q in todo: ask(c, q.sql)
t = time.monotonic()
with ThreadPoolExecutor(8) as p: list(p.map(warm, range(8)))
print(f"warm {len(asked)} in {time.monotonic() - t:.1f}s", flush=True)
for n, cores in ("worker-1", "28"), ("gateway-1", "29-31"), ("coordinator-1", "29-31"):
    subprocess.run(["taskset", "-acp", cores, pid(n)], capture_output=True)
n, before, out = len(asked), cpu(), io.StringIO()
with contextlib.redirect_stdout(out):
    v.mix(argparse.Namespace(run=None, seed=57241, scale=.0025, analysts=8, seconds=60., rate=0.))
timed = sorted(asked[n:], key=lambda a: -a[0])
print(*(" ".join(l.split()) for l in out.getvalue().splitlines()[-2:]), f"cpu {1000 * (cpu() - before) / len(timed):.1f}ms max {timed[0][0]:.2f} over1s {sum(a[0] > 1 for a in timed)}", flush=True)
c = v.connect()
alone = sorted(((plain(c, a[1])[1], names[a[1]]) for a in timed[:8]), reverse=True)
print("alone", *(f"{k}={s:.2f}" for s, k in alone[:4]), flush=True)
now = {sql: ([r.ftype(k) for k in range(r.nfields)], [[r.get_value(i, k) for k in range(r.nfields)] for i in range(r.ntuples)]) for _, sql, r in asked}
old = pickle.load(open(FILE, "rb")) if os.path.exists(FILE) else {}
def same(a, b):
    return len(a[0]) == len(b[0]) and len(a[1]) == len(b[1]) and all(x == y or (x and y and t in v.FLOAT_TYPES and math.isclose(float(x), float(y), rel_tol=1e-6, abs_tol=1e-12)) for r, s in zip(a[1], b[1]) for x, y, t in zip(r, s, b[0]))
both = [s for s in now if s in old]
bad = [s for s in both if not same(now[s], old[s])]
print(f"compared {len(both)} differ {len(bad)}", *(names[s] for s in bad[:6]))
for s in bad[:1]: print(str(next(((r, q) for r, q in zip(now[s][1], old[s][1]) if r != q), "rows"))[:180])
if "/start-" in D: pickle.dump(now | old, open(FILE, "wb"))
