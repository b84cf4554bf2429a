"""The measurements behind docs/performance.md."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Row:
    group: str
    arguments: str  # For bench/run.
    figures: str  # The names of those that are kept, in order.
    compared: bool = True  # With the peer or the bare kernel.


_ONE = "--seconds 2 --peer-shards 1"
_MANY = "--seconds 2 --peer-shards 16"  # Sixteen primaries beat eight in each of these rows.
_MIX = "semop_per_s semop_p50_us semop_p99_us msgsnd_p99_us msgrcv_p99_us agent_cpu_mean_percent agent_cpu_max_percent"
_PAGES = "first_fill_gb_per_s sequential_read_gb_per_s strided_read_gb_per_s rewrite_gb_per_s"
_COSTS = (
    "attach_detach_409mb_us attach_detach_4096mb_us fork_wait_409mb_us fork_wait_4096mb_us getall_3200_us "
    "getall_32000_us deep_msgrcv_1600_us deep_msgrcv_16000_us ipcs_3000_us ipcs_30000_us"
)

ROWS = {
    "imaging": Row("job", "imaging --seconds 4", "total_s without_load_s"),
    "semop": Row("latency", f"semop {_ONE}", "semop_p50_us semop_p99_us"),
    "msgsnd": Row("latency", f"msgsnd {_ONE}", "msgsnd_p50_us msgsnd_p99_us"),
    "handoff": Row("latency", f"handoff {_ONE}", "handoff_p50_us"),
    "handoff-safe": Row("safe-peer", f"handoff-safe {_ONE}", "handoff_p50_us"),
    "semop-64": Row("throughput", f"semop-64 {_MANY}", "semop_per_s"),
    "semop-900": Row("throughput", f"semop-900 {_MANY}", "semop_per_s"),
    "messages-64": Row("throughput", f"messages-64 {_MANY}", "msgrcv_per_s"),
    "messages-900": Row("throughput", f"messages-900 {_MANY}", "msgrcv_per_s"),
    "hot-set": Row("throughput", f"hot-set {_ONE}", "semop_per_s"),
    "hot-queue": Row("throughput", f"hot-queue {_ONE}", "msgrcv_per_s"),
    **{
        f"mix-{multiple}": Row("load", f"mix --multiplier {multiple} --seconds 3 --peer-shards 16", _MIX)
        for multiple in [0.1, 0.25, 0.5, 1]
    },
    "idle": Row("load", "idle --seconds 3", "agent_cpu_mean_percent agent_cpu_max_percent agent_memory_max_mb", False),
    "create-race": Row("storms", "create-race", "answer_max_us", False),
    "open-storm": Row("storms", "open-storm", "storm_s", False),
    "pages": Row("memory", "pages --megabytes 4096", _PAGES, False),
    "miss": Row("memory", "miss --seconds 1", "trip_p50_us"),
    "touched": Row("memory", "touched --seconds 4 --megabytes 256", "read_gb_per_s write_gb_per_s"),
    "pages-small": Row("features", "pages --megabytes 409", _PAGES, False),
    "pages-capped": Row("features", "pages-capped", _PAGES, False),
    "costs": Row("features", "costs --megabytes 4096", _COSTS),
    "sleepers": Row("features", "sleepers", "wake_90_us wake_900_us"),
    "launch": Row("features", "launch", "launch_p50_ms"),
    "static": Row("features", "static", "dynamic_semop_us static_semop_us dynamic_getppid_us static_getppid_us", False),
}
