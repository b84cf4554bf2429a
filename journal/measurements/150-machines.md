# 150 machines

## The questions, written before the runs

On one machine of 32 cores, 150 agents compete for processor time, and loopback hides hops. So local runs cannot answer these.

1. **On 3 machines:** do the held calls, the proofs and the scripts work on those machines' kernel? This is the rehearsal.
2. **On 12 machines:** what share of a bare chain's calls a second do three-hop calls reach? The goal is 85%, and 0.5.0 had 46%.
3. **On 150 machines, with 900 processes:**
   - Is the brief's load held for three minutes, with p50 within 2 round trips and p99 within 6? If not, which machines fall behind, and does a bare chain carry their share?
   - Does the 4 GB imaging job give the kernel's image, and how near are its passes to a linear speed-up?
   - How long do the storms, a listing and a barrier take?
   - Is the history clean through a storm, hot pages, and the death of a machine that holds `SEM_UNDO` while 200 processes wait?
