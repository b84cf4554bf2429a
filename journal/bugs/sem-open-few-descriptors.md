# Short of descriptors, sem_open made a second semaphore

Found by the model tester `leads`. With one or two descriptors free, `sem_open` made a semaphore of the machine's own beside the
cluster's, and two processes held the lock. `sem_unlink` gave ENOENT.

The shim took any failure to reach the agent to mean that there is no cluster here. Now only an absent or refusing agent means that,
and a shortage gives ENOMEM with a message. The test of whether the cluster has a name, which a creator that maps files makes, had
the same mistake: an error counted as "no".

`test_a_shortage_of_descriptors_makes_no_second_semaphore` in `clients.named_semaphores` shows both. The fix costs nothing.
