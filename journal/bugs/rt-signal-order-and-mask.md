# A real-time signal that interrupted a call came last, or stayed blocked

Found by the model tester `clients2`. With SA_ONSTACK, five queued values arrived as 1 2 3 4 0. With SA_NODEFER, a handler that jumped out left its signal blocked for ever.

The shim calls the handler of a real-time signal that it has taken, since sending it again would put it behind later ones. It did not know three flags: it sent the
signal again for SA_ONSTACK and SA_RESETHAND, and ignored SA_NODEFER. It now switches stacks, resets the action and leaves the signal unblocked, as the kernel does.

The cases `order` and `jump` of `clients.signals` show it. It costs one system call for such a handler. SS_AUTODISARM is not heeded.
