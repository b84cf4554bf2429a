! The arithmetic of depthmig. Lengths are in cells, and times in samples.
module depthmig_kirchhoff
  use depthmig_shared, only: nz, nx, aperture
  implicit none

  integer, parameter :: nt = 2000
  real, parameter :: cell = 2500 ! A cell's size times the sampling rate, in metres a second.

contains

  subroutine start_model(v, section)
    real, intent(out) :: v(nz, nx)
    integer, intent(in) :: section
    integer :: ix, iz
    do ix = 1, nx
      do iz = 1, nz
        v(iz, ix) = 1500 + 3.5 * iz + 0.1 * ix + mod(section, 50)
      end do
    end do
  end subroutine

  ! The mean slowness between the surface and each cell of the aperture.
  subroutine mean_slowness(v, slow)
    real, intent(in) :: v(nz, aperture)
    real, intent(out) :: slow(nz, aperture)
    real :: total
    integer :: ix, iz
    do ix = 1, aperture
      total = 0
      do iz = 1, nz
        total = total + cell / v(iz, ix)
        slow(iz, ix) = total / iz
      end do
    end do
  end subroutine

  subroutine travel_times(slow, station, times)
    real, intent(in) :: slow(nz, aperture), station
    real, intent(out) :: times(nz, aperture)
    integer :: ix, iz
    do ix = 1, aperture
      do iz = 1, nz
        times(iz, ix) = slow(iz, ix) * sqrt((ix - station)**2 + real(iz)**2)
      end do
    end do
  end subroutine

  ! Stands for a trace from tape: four reflections, and noise.
  subroutine read_trace(shot, number, offset, trace)
    integer, intent(in) :: shot, number
    real, intent(in) :: offset
    real, intent(out) :: trace(nt)
    integer :: seed, it, event, centre
    seed = mod(shot * 211 + number * 7, 134456)
    do it = 1, nt
      seed = mod(seed * 8121 + 28411, 134456)
      trace(it) = seed / 134456.0 - 0.5
    end do
    do event = 1, 4
      centre = nint(sqrt((230.0 * event)**2 + (1.3 * offset)**2))
      do it = -12, 12
        trace(centre + it) = trace(centre + it) + 3 * (1 - it**2 / 12.0) * exp(-it**2 / 24.0)
      end do
    end do
  end subroutine

  subroutine smear(trace, down, up, partial)
    real, intent(in) :: trace(nt), down(nz, aperture), up(nz, aperture)
    real, intent(inout) :: partial(nz, aperture)
    real :: t
    integer :: ix, iz, it
    do ix = 1, aperture
      do iz = 1, nz
        t = 1 + down(iz, ix) + up(iz, ix)
        it = int(t)
        if (it < nt) partial(iz, ix) = partial(iz, ix) + trace(it) + (t - it) * (trace(it + 1) - trace(it))
      end do
    end do
  end subroutine

  subroutine stack(columns, partial, gain, stripe)
    integer, intent(in) :: columns
    real, intent(in) :: partial(nz, columns), gain
    integer, intent(inout) :: stripe(nz, columns)
    integer :: ix, iz
    do ix = 1, columns
      do iz = 1, nz
        stripe(iz, ix) = stripe(iz, ix) + int(gain * partial(iz, ix))
      end do
    end do
  end subroutine

  ! A factor for the velocity at each depth, which is larger where the image has less of its energy above.
  subroutine pick_corrections(line, factor)
    integer, intent(in) :: line(nz, nx)
    real, intent(out) :: factor(nz)
    real(8) :: energy(nz)
    integer :: ix, iz
    energy = 1
    do ix = 1, nx
      do iz = 1, nz
        energy(iz) = energy(iz) + abs(line(iz, ix))
      end do
    end do
    do iz = 1, nz
      factor(iz) = real(1.02 - 0.01 * sum(energy(1:iz)) / sum(energy))
    end do
  end subroutine

  subroutine correct_model(v, factor)
    real, intent(inout) :: v(nz, nx)
    real, intent(in) :: factor(nz)
    integer :: ix, iz
    do ix = 1, nx
      do iz = 1, nz
        v(iz, ix) = min(v(iz, ix) * factor(iz), 6000.0)
      end do
    end do
  end subroutine

  subroutine add_to_checksum(line, checksum)
    integer, intent(in) :: line(nz, nx)
    integer(8), intent(inout) :: checksum
    integer(8) :: column
    integer :: ix, iz
    do ix = 1, nx
      column = 0
      do iz = 1, nz
        column = column + int(line(iz, ix), 8) * iz
      end do
      checksum = modulo(checksum * 8191 + column, 281474976710597_8)
    end do
  end subroutine
end module
