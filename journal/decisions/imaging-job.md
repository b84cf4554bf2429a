# An imaging job whose image is evidence

"The images are identical" proves something only if the image never changes for an innocent reason, and always
changes when a page is stale. Figures here are from the bare kernel on a 32-core guest that had other work.

## The same bits everywhere
Integer sums in the shared image remove the order of stacking. That leaves the arithmetic within a shot.

| option | outcome |
|---|---|
| fixed point throughout | not built: safe, but unlike any real migration |
| floats with libm (`exp` for the wavelet, `sin` for the syncline) | not built: results may differ between libm versions |
| floats with only +, -, *, / and `sqrtf`, and polynomial shapes | chosen |

Exactly rounded operations are not enough. With 32 shots, 8 receivers and a 32 MB model, gcc -O0, gcc -O3, and
gcc and clang 19 with `-march=native` all gave checksum c4e870841eb9a029. Allowing fused multiply-adds gave
6f63c32c3d847c70. So the build has `-ffp-contract=off`. With a 4 GB model, 10 forked workers and 900 separately
started ones both gave dba1b534107037d4.

## A stale page must show
Each shot averages its slab of the model into one section and traces rays through that. The sum is exact, the
traveltimes are floats, and traces are interpolated and carry noise, so a small change moves some pixel even far
from a reflector. A test lowers one random page by 100 m/s, less than a missed update leaves, and requires a
different image. The checksum and the raw file cover every pass. The limit: in an image wider than 2,048 columns a
page can fall outside the aperture.

## Shape of the work
- Traveltimes follow straight rays, each row extending the one above. An eikonal solver would be better physics,
  but would make the same calls, and was not built. The traces come from the same approximation, so the picture
  is sharper than a field survey's. Workers synthesise them, so only the master needs files.
- The workers update the model, by slabs. If the master did, 4 GB would cross one link in each pass (over a minute
  at 60 MB/s) however many machines there were. The update is a fixed correction, not an inversion.
- A shot is migrated in private memory and then stacked, 4 tiles to a semop. Consecutive shots are placed by the
  golden ratio, so workers that finish together seldom want the same tiles.
- Every process takes the sizes and races to create all five objects. Reading the sizes from a control segment
  would be handier, but then the master would always create the rest. A digest in the greeting catches mismatches.

## What went wrong
- The first picture's two shallow beds were faint, because deep cells gather more traces. A gain of 1/(depth + 10
  rows) evened them out.
- Loading 4 GB took 15.3 s in one run and 3.1 s in the next. The likely cause, not confirmed, is the guest's first
  touch of host memory. Compare the times without the first load, or warm the machine first.
