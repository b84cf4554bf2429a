import os, sys, subprocess, time
from dataclasses import replace
from pathlib import Path
sys.path[:0] = ['tools', 'bench']
from localcluster import LocalCluster
import measure, agents
from scenarios import SCENARIOS as S
n = int(Path('/tmp/n').read_text()) if Path('/tmp/n').exists() else 0
Path('/tmp/n').write_text(str(n + 1))
def run(c, name, secs=1, mult=1, **kw):
    s = replace(S[name], **kw); o = [s.program, *s.options]
    if s.remote_home:
        s = replace(s, sets=200, queues=100)
        o += ['--keys', *agents.remote_keys(c, s.processes, *(('set', 200) if name == 'semop' else ('queue', 100)), 7)]
    f = measure._sysv_bench(c, s, measure.Settings(secs, mult, 1, 7 + n, '', [], 40), o)
    g = lambda k: round(f.get(k, 0))
    k = next(k for k in ['semop', 'handoff', 'msgsnd'] if k + '_p50_us' in f)
    print(f" {name}{mult if name=='mix' else ''} {g(k+'_p50_us')}/{g(k+'_p99_us')} {(g('semop_per_s') or g('msgrcv_per_s'))//1000}k c{g('agent_cpu_mean_percent')}", end=';', flush=True)
def cluster(env, work, nodes=8):
    print(f'\n[{env}]', end='')
    old = dict(os.environ)
    os.environ.update(w.split('=', 1) for w in env.split())
    with LocalCluster(nodes) as c:
        os.environ.clear(); os.environ.update(old)
        work(c)
TC = 'LD_PRELOAD=libtcmalloc_minimal.so.4'; HUGE = 'GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.top_pad=4194304:glibc.malloc.tcache_count=200'
def many(*names): return lambda c: [run(c, x, sets=min(S[x].sets, 2000 if S[x].processes < 900 else 500)) for x in names]
def mixes(*m): return lambda c: [run(c, 'mix', 1.5, x, sets=300, queues=100) for x in m]
if n == 0:
    for e in ['', 'KS_NOPOLL=1', 'KS_ACK=1', TC, HUGE]: cluster(e, many('semop', 'handoff', 'semop-64', 'messages-64'))
if n == 1:
    for e in ['', 'KS_NOHELP=1', TC]: cluster(e, many('messages-900', 'hot-queue', 'hot-set'))
    for e in ['', 'KS_MOVE=1']:
        cluster(e, lambda c: [run(c, 'semop-64', 3, processes=1), time.sleep(1.5), run(c, 'semop-64')])
if n == 2:
    hogs = [subprocess.Popen(['sh', '-c', 'while :; do :; done']) for _ in range(32)]
    try:
        for e in ['', 'KS_NOPOLL=1', 'KS_NOPRIO=1']: cluster(e, many('semop', 'handoff', 'semop-64'))
        for e in ['', 'KS_MOVE=1']: cluster(e, lambda c: [run(c, 'semop-64', 2), run(c, 'own-queues', 3), run(c, 'own-queues')])
    finally:
        for h in hogs: h.kill()
if n == 3:
    cluster('', mixes(.1, .25, .4), 150); cluster('KS_NOPRIO=1', mixes(.25, .4), 150)
if n == 4:
    cluster(HUGE, mixes(.25, .4), 150); cluster('KS_ACK=1', mixes(.25, .4), 150)
if n == 5:
    subprocess.run('bench/run create-race open-storm sleepers launch --on keyspan --brief; bench/run costs --sets 3000 --on keyspan --brief --megabytes 256'.replace(' --sets 3000', ''), shell=True)
