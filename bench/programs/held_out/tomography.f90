! Diving-wave tomography of a shared 3-D slowness grid, by simultaneous iterative reconstruction. Each rank has a run
! of shots, with uneven numbers of picks, and projects their residuals back into a shared grid of its own. The grids
! are summed in pairs up a tree, with a semaphore for each rank. Rank 0 then updates the model and lets the others go.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  integer, parameter :: most_picks = 1500, longest = 60
  real(8), pointer, contiguous :: slowness(:), sums(:, :, :), totals(:, :)
  real(8), allocatable :: earth(:), picked(:, :)
  integer, allocatable :: picks(:)
  real(8) :: time, residual, misfit
  integer :: path(2 * longest), steps, nx, ny, nz, cells, shots, first, last, iterations, summed, updated
  integer :: me, iteration, shot, pick, stride, i

  nx = max(12, int(draw(90, 120) * sqrt(job%size)))
  ny = max(12, int(draw(90, 120) * sqrt(job%size) * job%ranks / 24))
  nz = draw(18, 24)
  cells = nx * ny * nz
  shots = max(2, int(draw(70, 80) * job%size)) * job%ranks
  first = shots / job%ranks * job%rank + 1
  last = shots / job%ranks * (job%rank + 1)
  iterations = lengthened(35, 3)
  me = job%rank + 1
  allocate (picks(shots), earth(cells), picked(most_picks, first:last))
  picks(:) = [(draw(200, most_picks - 700 * i / shots), i = 1, shots)]
  earth(:) = [(background(i) * (1 + 0.08d0 * sin(mod(i / nz, nx) / 7d0) * cos(i / (nz * nx) / 9d0)), i = 0, cells - 1)]
  call c_f_pointer(ipc_memory(8_c_size_t * cells), slowness, [cells])
  ! For each cell and rank, the sum of residuals and the number of hits.
  call c_f_pointer(ipc_memory(16_c_size_t * cells * job%ranks), sums, [2, cells, job%ranks])
  ! For each rank, the misfit and the product of residuals and times.
  call c_f_pointer(ipc_memory(16_c_size_t * job%ranks), totals, [2, job%ranks])
  summed = ipc_semaphores(job%ranks)
  updated = ipc_semaphores(2)
  if (job%rank == 0) slowness = [(background(i), i = 0, cells - 1)]
  do shot = first, last
    do pick = 1, picks(shot)
      call trace_ray()
      picked(pick, shot) = sum(earth(path(:steps)))
    end do
  end do
  misfit = huge(misfit)

  call job_begin()
  do iteration = 1, iterations
    call project_back(sums(:, :, me), totals(:, me))
    stride = 1
    do while (mod(job%rank, 2 * stride) == 0 .and. job%rank + stride < job%ranks)
      call ipc_change(summed, job%rank + stride, -1)
      call add(sums(:, :, me), sums(:, :, me + stride))
      totals(:, me) = totals(:, me) + totals(:, me + stride)
      stride = 2 * stride
    end do
    if (job%rank == 0) then
      call update()
      if (job%ranks > 1) call ipc_change(updated, mod(iteration, 2), job%ranks - 1)
    else
      call ipc_change(summed, job%rank, 1)
      call ipc_change(updated, mod(iteration, 2), -1)
    end if
  end do
  call job_end(int(iterations, c_int64_t))

  ! The cells that a branch's rays hit go up the tree as sums, and come down it as slownesses.
  if (job%rank /= 0) return
  do i = 1, job%ranks - 1
    associate (hit => count(sums(2, :, i + 1) > 0), parent => job_node_of(iand(i, i - 1)))
      call floor_bytes(job_node_of(i), parent, 16d0 * iterations * hit)
      call floor_bytes(parent, job_node_of(i), 8d0 * iterations * hit)
    end associate
  end do
  call floor_trips(2d0 * iterations * (1 + ceiling(log(real(job%nodes)) / log(2.0))))

contains

  pure real(8) function background(cell)
    integer, intent(in) :: cell
    background = 1 / (1.6d0 + 0.1d0 * mod(cell, nz))
  end function

  ! The cells along the arc of this shot's pick. Rays that go further dive deeper.
  subroutine trace_ray()
    real :: x, y, dx, dy, offset, along
    integer :: k
    x = mod(17 * shot, nx)
    y = (shot - 0.5) * (ny - 1) / shots
    offset = 8 + mod(13 * pick + shot, longest - 8)
    dx = min(max(x + offset * cos(2.4 * pick), 0.0), nx - 1.0) - x
    dy = min(max(y + offset * sin(2.4 * pick), 0.0), ny - 1.0) - y
    steps = 1 + int(2 * hypot(dx, dy))
    do k = 1, steps
      along = (k - 0.5) / steps
      path(k) = 1 + int(2.0 * (nz - 1) * steps / longest * along * (1 - along)) &
                + nz * (int(x + along * dx) + nx * int(y + along * dy))
    end do
  end subroutine

  subroutine project_back(grid, total)
    real(8), intent(out) :: grid(2, cells), total(2)
    real(8) :: running(2)
    integer :: k
    grid = 0
    running = 0
    do shot = first, last
      do pick = 1, picks(shot)
        call trace_ray()
        time = sum(slowness(path(:steps)))
        residual = (picked(pick, shot) - time) / steps
        running = running + residual * [residual * steps, time]
        do k = 1, steps
          grid(:, path(k)) = grid(:, path(k)) + [residual, 1d0]
        end do
      end do
    end do
    total = running
  end subroutine

  subroutine add(grid, other)
    real(8), intent(inout) :: grid(2, cells)
    real(8), intent(in) :: other(2, cells)
    grid = grid + other
  end subroutine

  ! The dot-product test holds only if every rank read this model and every grid was summed once.
  subroutine update()
    if (.not. abs(sum(sums(1, :, 1) * slowness) - totals(2, 1)) < 1d-9 * sum(abs(sums(1, :, 1)))) then
      error stop "wrong answer"
    end if
    if (.not. totals(1, 1) < misfit) error stop "wrong answer: the misfit grew"
    misfit = totals(1, 1)
    slowness = slowness + sums(1, :, 1) / (sums(2, :, 1) + 1)
  end subroutine
end subroutine
