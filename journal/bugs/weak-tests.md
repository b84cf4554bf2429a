# What became of the tests that had been loosened

After 0.4.0, a model listed the checks that had been weakened after a failure, or that were skipped or flaky. The labels are that list's, and the last column is what holds for 0.5.0.

| | The weakness | Now |
|---|---|---|
| KF1 | A test saved a futex sleeper's page before the crash. | It no longer does. It waits through `syscall()`, and also inline. [One rare wait](futex-wait-loses-page.md) is an expected failure. |
| KF2 | The checker let a release cover only its process, and excused cued pages. | It allows neither by default. Both excuses remain for `strict_saves = false`. |
| KF3 | Only the plain pattern test waited for a head to move. | They all wait again. Beside a hog the cause was [a bug](heads-stay-beside-a-hog.md). In bad weather it has not recurred. |
| KF4 | Bad weather lost its wide slabs, after a cluster was not whole for 90 s. | They are back, and passed six runs of six on three cores. The old failure was not reproduced, so its cause is unproved. Bad weather and the hog are still two tests. |
| KF5 | The hog's test lost its wide slabs, after a small user got ENOMEM. | They are back. One run of four then failed, for [an uneven layout](uneven-after-refusals.md). After that fix nine of nine passed. |
| KF6 | The manual counted pages beyond a run's end as written, and the sweeper did not. | By default a guess takes only blank pages, and both say so. Without strict saves they still differ. |
| KF7 | The sweeper excused every page of a lock that was held or asked for. | By default it excuses only the run being written, and blank pages. The wide excuse remains for `strict_saves = false`. |
| KF8 | The simulator excused many lost pages for ever. | Half of its runs have strict saves, with no excuse for a guess. The others keep the old rule. |
| KF9 | The fault tests missed two planted bugs. | [A new test](fault-tests-missed-a-release.md) catches `no-save-before-release`. The other went with [the permits](cut-off-unlock.md). |
| KF10 | No fault test had the default settings, and times were checked loosely. | [Two now do](fault-tests-missed-a-release.md). A save's 200 ms is still checked as 3 s, and a wake-up as 10 s, since CI's cores are shared. |
| KF11 | The random page test waited 3 s for the last saves. | It waits for none under strict saves. Without them it is unchanged, and [found a bug](patient-request-never-ends.md). |
| KF12 | A budget test once lost a page. | The test is unchanged. Its writers' exits [now save their pages](run-returns-unsaved.md). |
| KF13 | Two scenarios that count hops failed for some seeds. | [The scenarios were wrong](hop-counts-flake.md) about one cause. Both old seeds pass, but a seed's history changes with the code. The slow exchange of heads was never explained. |
| KF14 | Two bounds were raised: 900 saves to 1,200, and 100 bytes a shard to 108. | Unchanged. Both measure cost, and neither a promise. |
| KF15 | Parking tests compare sets, and not order. | Unchanged. |
| KF16 | A test hides an rlimit from the agents. | Unchanged. That [removed a race](../decisions/memory-budget.md#when-the-kernel-refuses) in the test. |
| KF17 | Some tests skip themselves on a small or busy machine, or one that lacks a feature. | Unchanged. [tests/README.md](../../tests/README.md) names the conditions. |
| KF18 | Three tests were broken. | They were mended before 0.4.0. |
| KF19 | Some settings and calls have no fault test. | Still true of `save_alongside` and `risky_write_ahead`. Named semaphores now have tests with [a dead node](claimed-name-dead-for-ever.md), but none under random faults. |
| KF20 | Older allowances in the simulator, the checker, the differential tester and the fuzzers. | Those for lost pages are gone by default, as in KF8. The others were not looked at again. |
