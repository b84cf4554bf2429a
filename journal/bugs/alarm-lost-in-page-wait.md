# An alarm was lost while a call fetched its argument

Found by the model tester `clients`. A `semop` had its `sembuf` in a segment, on a page that came late. The alarm's handler ran meanwhile, and the call then slept for ever.

**Cause.** The shim copied arguments with signals open, and never learnt of the handler.

**Fix.** Handlers are blocked while an argument is copied from a segment. One that is due afterwards ends the call's sleep.

**Test.** `test_while_an_arguments_page_is_fetched`.

**Cost.** A few system calls for each argument that lies in a segment.
