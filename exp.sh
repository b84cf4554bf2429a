n=$(cat /tmp/n 2>/dev/null || echo 0); echo $((n+1)) > /tmp/n
one() { e=$1; shift; echo "[$e] $(env $e timeout 60 bench/run "$@" --on keyspan --brief 2>&1 | sed 's/_us//g;s/_percent//g;s/semop_//g;s/handoff_//g;s/msgrcv_/r/g;s/msgsnd_/s/g;s/agent_//g' | tr '\n' ' ')"; }
L="semop msgsnd handoff"; T="semop-64 messages-64 messages-900 hot-queue"
case $n in
0) bench/run $L handoff-safe --peer-shards 1 --on peer --peer /tmp/valkey/bin/valkey-server --seconds 1 --brief
   bench/run messages-900 hot-queue --peer-shards 1 16 --on peer --peer /tmp/valkey/bin/valkey-server --seconds 1 --brief
   one A=1 $L --seconds 1; one KS_NOPOLL=1 $L --seconds 1;  one "KS_TFD=1 KS_CC=cubic" $L --seconds 1; lscpu | grep -i "thread\|model name";;
1) for e in A=1 KS_HELP=1 KS_HELP=3; do one $e $T --seconds 1; done;;
2) for e in A=1 KS_MOVE=1; do one $e own-sets own-queues --seconds 6; done;;
3) one A=1 mix --seconds 2;;
4) one "KS_TFD=1 KS_CC=cubic" mix --seconds 2;;
5) perf --version >/dev/null 2>&1 || apt-get install -y linux-perf >/dev/null 2>&1
   one "KS_TFD=1 KS_CC=cubic" mix --seconds 3 & 
   sleep 3; until pgrep -x sysv-bench >/dev/null; do sleep .5; done; perf record -F 200 -a -o /tmp/p -- sh -c 'while pgrep -x sysv-bench >/dev/null; do sleep 1; done' >/dev/null 2>&1; wait
   perf report -i /tmp/p --time 75%-90% --sort comm,dso 2>/dev/null | grep -v '^#' | head -9 | tr -s ' '; perf report -i /tmp/p --time 75%-90% --sort sym 2>/dev/null | grep -v '^#' | head -32 | tr -s ' ' | sed 's/keyspan:://g;s/absl::debian3:://g' | cut -c1-40;;
esac
