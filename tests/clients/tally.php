<?php
[, $key, $role, $rounds] = $argv;
$lock = sem_get($key, 1);
sem_acquire($lock);  // PHP looks, then creates exclusively, so two at once can fail on one machine too
$memory = shm_attach($key, 65536);
$queue = msg_get_queue($key);
sem_release($lock);

if ($role === 'add') {
    for ($round = 1; $round <= $rounds; $round++) {
        sem_acquire($lock) or exit(1);
        shm_put_var($memory, 1, (shm_has_var($memory, 1) ? shm_get_var($memory, 1) : 0) + $round);
        sem_release($lock);
    }
    sem_acquire($lock);  // left to be released at the end
    msg_send($queue, 7, ['pid' => getmypid()]) or exit(1);
} else {
    $pids = [];
    while (count($pids) < 3 && msg_receive($queue, 7, $type, 1024, $message)) $pids[$message['pid']] = true;
    sem_acquire($lock);
    echo shm_get_var($memory, 1), "\n";
    shm_remove($memory) && sem_remove($lock) && msg_remove_queue($queue) or exit(1);
}
