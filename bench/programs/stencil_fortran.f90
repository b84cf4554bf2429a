! A vibrating membrane, second order, on three shared arrays. Each rank has a block of columns. A step computes
! the new field, meets, copies the time levels back, and meets again.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  real(8), parameter :: pi = acos(-1d0), courant2 = 0.25d0
  real(8), pointer, contiguous :: old(:, :), now(:, :), new(:, :)
  real(8) :: kx, kz, omega, bytes
  integer :: nx, nz, depth, steps, first, last, set, step, i, j, rank

  nx = draw(1500, 3500)
  depth = draw(120, 220)
  steps = lengthened(80000000 / (nx * depth), 4)
  nx = max(8, int(nx * sqrt(job%size)))
  nz = max(2, int(depth * sqrt(job%size))) * job%ranks + draw(2, job%ranks + 1)
  first = 2 + (nz - 2) * job%rank / job%ranks
  last = 1 + (nz - 2) * (job%rank + 1) / job%ranks
  ! A standing wave that the scheme carries exactly. It is zero on the edges.
  kx = pi * draw(nx / 4, nx / 2) / (nx - 1)
  kz = pi * draw(nz / 4, nz / 2) / (nz - 1)
  omega = acos(1 + courant2 * (cos(kx) + cos(kz) - 2))

  call c_f_pointer(ipc_memory(8_c_size_t * nx * nz), old, [nx, nz])
  call c_f_pointer(ipc_memory(8_c_size_t * nx * nz), now, [nx, nz])
  call c_f_pointer(ipc_memory(8_c_size_t * nx * nz), new, [nx, nz])
  set = ipc_semaphores(3)
  do j = first, last
    do i = 2, nx - 1
      old(i, j) = exact(i, j, -1)
      now(i, j) = exact(i, j, 0)
    end do
    new(:, j) = 0
  end do

  call job_begin()
  do step = 1, steps
    call advance(old, now, new)
    call ipc_barrier(set, 0_c_long)
    call copy_back(old, now, new)
    call ipc_barrier(set, 1_c_long)
  end do
  call job_end(int(steps, c_int64_t))

  do j = first, last
    do i = 2, nx - 1
      if (.not. abs(now(i, j) - exact(i, j, steps)) < 1d-8) error stop "wrong answer"
    end do
  end do
  bytes = 8d0 * nx * steps
  do rank = 1, job%ranks - 1
    call floor_bytes(job_node_of(rank - 1), job_node_of(rank), bytes)
    call floor_bytes(job_node_of(rank), job_node_of(rank - 1), bytes)
  end do
  call floor_trips(3d0 * steps)

contains

  real(8) function exact(x, z, time)
    integer, intent(in) :: x, z, time
    exact = sin(kx * (x - 1)) * sin(kz * (z - 1)) * cos(omega * time)
  end function

  subroutine advance(um, u, up)
    real(8), intent(in) :: um(nx, nz), u(nx, nz)
    real(8), intent(inout) :: up(nx, nz)
    integer :: x, z
    do z = first, last
      do x = 2, nx - 1
        up(x, z) = 2 * u(x, z) - um(x, z) &
                   + courant2 * (u(x - 1, z) + u(x + 1, z) + u(x, z - 1) + u(x, z + 1) - 4 * u(x, z))
      end do
    end do
  end subroutine

  subroutine copy_back(um, u, up)
    real(8), intent(inout) :: um(nx, nz), u(nx, nz)
    real(8), intent(in) :: up(nx, nz)
    um(:, first:last) = u(:, first:last)
    u(:, first:last) = up(:, first:last)
  end subroutine
end subroutine
