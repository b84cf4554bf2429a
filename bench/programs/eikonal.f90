! First-arrival times in a shared 3-D grid, by fast sweeping. A sweep updates the grid in place, so each rank's
! slab depends on the slab before it. The ranks work as a wavefront: one finishes a strip of its slab, and posts the
! next rank's semaphore. Eight sweeps cover the eight directions, and rank 0 then takes the times at the surface.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  real, parameter :: far = 1e6, spacing = 25
  real, pointer, contiguous :: times(:, :, :), slowness(:, :, :)
  real :: top_speed, gain
  integer :: nz, nx, ny, strip, low, high, ready, gate, shots, shot, sweep, source(3), i, rank
  integer(c_long) :: round

  nz = max(12, nint(draw(130, 160) * sqrt(job%size)))
  nx = max(12, nint(draw(210, 250) * sqrt(job%size)))
  ny = 9 * job%ranks + draw(0, job%ranks)
  strip = draw(3, 6)
  top_speed = draw(1500, 1900)
  gain = draw(30, 60) / 100.0
  shots = lengthened(24, 1)
  low = ny * job%rank / job%ranks + 1
  high = ny * (job%rank + 1) / job%ranks
  ! The times have a border that stays far away.
  call c_f_pointer(ipc_memory(4_c_size_t * (nz + 2) * (nx + 2) * (ny + 2)), times, [nz + 2, nx + 2, ny + 2])
  times(0:, 0:, 0:) => times
  call c_f_pointer(ipc_memory(4_c_size_t * nz * nx * ny), slowness, [nz, nx, ny])
  ready = ipc_semaphores(job%ranks)
  gate = ipc_semaphores(3)
  round = 0
  do i = 1, nz
    slowness(i, :, low:high) = 1 / speed(i)
  end do
  if (low == 1) times(:, :, 0) = far
  if (high == ny) times(:, :, ny + 1) = far

  call job_begin()
  do shot = 1, shots
    source(1) = draw(1, nz / 2)
    source(2) = draw(1, nx)
    source(3) = draw(1, ny)
    times(:, :, low:high) = far
    if (source(3) >= low .and. source(3) <= high) times(source(1), source(2), source(3)) = 0
    call meet()
    do sweep = 0, 7
      call sweep_slab(merge(-1, 1, btest(sweep, 2)), merge(-1, 1, btest(sweep, 1)), merge(-1, 1, btest(sweep, 0)))
      call meet()
    end do
    call job_credit(checksum(times(1, 1:nx, low:high)))
    if (job%rank == 0) call take_surface()
    call meet()
  end do
  call job_end(8_c_int64_t * shots)

  ! In each sweep, the wavefront waits for a post and a read at each change of node, and a face crosses each way.
  do rank = 1, job%ranks - 1
    call floor_bytes(job_node_of(rank - 1), job_node_of(rank), 32d0 * shots * nz * nx)
    call floor_bytes(job_node_of(rank), job_node_of(rank - 1), 32d0 * shots * nz * nx)
    call floor_bytes(job_node_of(rank), 0, 4d0 * shots * nx * ny / job%ranks)
    if (job_node_of(rank) /= job_node_of(rank - 1)) call floor_trips(16d0 * shots)
  end do
  call floor_trips(real(round + shots, 8))

contains

  pure real function speed(depth)
    integer, intent(in) :: depth
    speed = top_speed + gain * spacing * (depth - 1)
  end function

  pure integer(c_int64_t) function checksum(face)
    real, intent(in) :: face(:, :)
    checksum = sum(int(transfer(face, [0]), c_int64_t))
  end function

  subroutine meet()
    call ipc_barrier(gate, round)
    round = round + 1
  end subroutine

  subroutine sweep_slab(dz, dx, dy)
    integer, intent(in) :: dz, dx, dy
    integer :: entry, last, from, to, x, y
    entry = merge(low, high, dy > 0)
    last = merge(high, low, dy > 0)
    do from = merge(1, nx, dx > 0), merge(nx, 1, dx > 0), dx * strip
      to = max(1, min(nx, from + dx * (strip - 1)))
      if (entry /= merge(1, ny, dy > 0)) then
        call ipc_change(ready, job%rank, -1)
        call job_debit(checksum(times(1:nz, from:to:dx, entry - dy)))
      end if
      do y = entry, last, dy
        do x = from, to, dx
          call relax(times, slowness(:, x, y), x, y, dz)
        end do
      end do
      if (last /= merge(ny, 1, dy > 0)) then
        call job_credit(checksum(times(1:nz, from:to:dx, last)))
        call ipc_change(ready, job%rank + dy, 1)
      end if
    end do
  end subroutine

  ! Godunov's upwind update, down or up one column.
  subroutine relax(t, column, x, y, dz)
    real, intent(inout) :: t(0:nz + 1, 0:nx + 1, 0:ny + 1)
    real, intent(in) :: column(nz)
    integer, intent(in) :: x, y, dz
    real :: p, q, r, first, second, third, cell, delay
    integer :: z
    do z = merge(1, nz, dz > 0), merge(nz, 1, dz > 0), dz
      p = min(t(z - 1, x, y), t(z + 1, x, y))
      q = min(t(z, x - 1, y), t(z, x + 1, y))
      r = min(t(z, x, y - 1), t(z, x, y + 1))
      first = min(p, q, r)
      if (first >= t(z, x, y)) cycle
      second = max(min(p, q), min(max(p, q), r)) - first
      third = max(p, q, r) - first
      cell = spacing * column(z)
      delay = cell
      if (delay > second) delay = (second + sqrt(2 * cell**2 - second**2)) / 2
      if (delay > third) delay = (second + third + sqrt(3 * cell**2 - second**2 - third**2 - (third - second)**2)) / 3
      if (first + delay < t(z, x, y)) t(z, x, y) = first + delay
    end do
  end subroutine

  ! No path beats the circular ray of a constant gradient, and the first arrival is no later than the straight ray.
  subroutine take_surface()
    real :: distance, circular, slack
    integer :: x, y
    call job_debit(checksum(times(1, 1:nx, 1:ny)))
    slack = 3 * spacing / top_speed
    do y = 1, ny, 4
      do x = 1, nx, 4
        distance = spacing * norm2(real([1, x, y] - source))
        circular = acosh(1 + (gain * distance)**2 / (2 * top_speed * speed(source(1)))) / gain
        if (.not. (times(1, x, y) > circular - slack .and. times(1, x, y) < distance / top_speed + slack)) &
          error stop "wrong answer"
      end do
    end do
  end subroutine
end subroutine
