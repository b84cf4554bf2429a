! Splits the time shifts picked on a land survey into a static for each shot and each receiver, by conjugate
! gradients on the sparse least-squares problem. The residuals and the vectors are shared. A rank has a run of
! shots and a run of receivers, and finds a receiver's picks through an index. Dot products meet in a shared table.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  integer, parameter :: most_iterations = 30
  real(8), pointer, contiguous :: residual(:), static(:), direction(:), partial(:, :)
  integer, pointer, contiguous :: receiver(:), by_receiver(:), start(:)
  real(8), allocatable :: picked(:), change(:), gradient(:), scaled(:)
  integer, allocatable :: mine(:)
  real(8) :: slope, first_slope, last_slope, step
  integer :: live_lines, live_stations, channels, lines, stations, shots, receivers, picks
  integer :: gate, pass, passes, iteration, iterations, low, high, i
  integer(c_long) :: round

  live_lines = draw(8, 10)
  live_stations = draw(90, 110)
  channels = live_lines * live_stations
  shots = max(3, nint(draw(290000, 350000) * job%size / channels)) * job%ranks
  lines = live_lines + nint(sqrt(shots / 4.0))
  stations = live_stations + nint(sqrt(shots * 16.0))
  receivers = lines * stations
  picks = shots * channels
  passes = lengthened(14, 1)
  ! The unknowns are the receivers' statics, and then the shots'.
  call c_f_pointer(ipc_memory(8_c_size_t * picks), residual, [picks])
  call c_f_pointer(ipc_memory(8_c_size_t * (receivers + shots)), static, [receivers + shots])
  call c_f_pointer(ipc_memory(8_c_size_t * (receivers + shots)), direction, [receivers + shots])
  call c_f_pointer(ipc_memory(64_c_size_t * job%ranks), partial, [8, job%ranks])  ! A cache line each.
  call c_f_pointer(ipc_memory(4_c_size_t * picks), receiver, [picks])
  call c_f_pointer(ipc_memory(4_c_size_t * picks), by_receiver, [picks])
  call c_f_pointer(ipc_memory(4_c_size_t * (receivers + 1)), start, [receivers + 1])
  gate = ipc_semaphores(3)
  round = 0
  iterations = 0
  low = share(shots, job%rank) * channels + 1
  high = share(shots, job%rank + 1) * channels
  allocate (mine, source=[(i, i = share(receivers, job%rank) + 1, share(receivers, job%rank + 1)), &
                          (i, i = shot(low), shot(high))])
  allocate (picked(low:high), change(low:high), gradient(size(mine)), scaled(size(mine)))
  if (job%rank == 0) call index_geometry()

  call job_begin()
  do pass = 1, passes
    call pick_shifts(draw(1, 1000))
    residual(low:high) = picked
    static(mine) = 0
    call meet()
    call find_gradient()
    first_slope = slope
    direction(mine) = scaled
    do iteration = 1, most_iterations
      call meet()
      do i = low, high
        change(i) = direction(shot(i)) + direction(receiver(i))
      end do
      partial(2, job%rank + 1) = dot_product(change, change)
      partial(3, job%rank + 1) = dot_product(change, residual(low:high))
      call meet()
      ! The dot-product test: the operator and its adjoint must agree on the slope.
      if (.not. abs(sum(partial(3, :)) - slope) < 1d-6 * slope) error stop "wrong answer"
      step = slope / sum(partial(2, :))
      static(mine) = static(mine) + step * direction(mine)
      residual(low:high) = residual(low:high) - step * change
      call meet()
      last_slope = slope
      call find_gradient()
      iterations = iterations + 1
      if (slope < 1d-12 * first_slope) exit
      direction(mine) = scaled + slope / last_slope * direction(mine)
    end do
    do i = low, high
      if (.not. abs(picked(i) - static(shot(i)) - static(receiver(i)) - residual(i)) < 1d-9) error stop "wrong answer"
    end do
    if (.not. sum(residual(low:high)**2) < 0.05d0 * sum(picked**2)) error stop "wrong answer"
    call meet()
  end do
  call job_end(int(iterations, c_int64_t))
  if (job%rank == 0) call count_floor()

contains

  pure integer function share(total, rank)
    integer, intent(in) :: total, rank
    share = int(int(total, 8) * rank / job%ranks)
  end function

  integer function home(item, total)
    integer, intent(in) :: item, total
    home = job_node_of(int((int(item, 8) * job%ranks - 1) / total))
  end function

  ! The unknown of a pick's shot.
  pure integer function shot(pick)
    integer, intent(in) :: pick
    shot = receivers + (pick - 1) / channels + 1
  end function

  subroutine meet()
    call ipc_barrier(gate, round)
    round = round + 1
  end subroutine

  ! The live patch rolls along the lines, and then moves over by one line.
  subroutine index_geometry()
    integer, allocatable :: next(:)
    real(8) :: progress
    integer :: p, r, channel
    allocate (next(receivers), source=0)
    do p = 1, picks
      progress = (shot(p) - receivers - 0.5d0) / shots * (lines - live_lines + 1)
      channel = mod(p - 1, channels)
      receiver(p) = (int(progress) + channel / live_stations) * stations + mod(channel, live_stations) + 1 &
                    + int((progress - int(progress)) * (stations - live_stations + 1))
      next(receiver(p)) = next(receiver(p)) + 1
    end do
    start(1) = 1
    do r = 1, receivers
      start(r + 1) = start(r) + next(r)
      next(r) = start(r)
    end do
    do p = 1, picks
      by_receiver(next(receiver(p))) = p
      next(receiver(p)) = next(receiver(p)) + 1
    end do
  end subroutine

  ! A number from -1 to 1.
  pure real(8) function scatter(item, salt)
    integer, intent(in) :: item, salt
    scatter = mod(mod(item * 48271_8 + salt, 1000003_8)**2, 2001_8) / 1d3 - 1
  end function

  subroutine pick_shifts(salt)
    integer, intent(in) :: salt
    integer :: p
    do p = low, high
      picked(p) = 20 * scatter(shot(p), salt) + 20 * scatter(receiver(p), salt) + scatter(p, salt + 1)
    end do
  end subroutine

  ! Also scales it by the inverse of the fold, and finds the slope along that.
  subroutine find_gradient()
    integer :: k, u
    do k = 1, size(mine)
      u = mine(k)
      if (u <= receivers) then
        gradient(k) = sum(residual(by_receiver(start(u):start(u + 1) - 1)))
        scaled(k) = gradient(k) / max(1, start(u + 1) - start(u))
      else
        gradient(k) = sum(residual((u - receivers - 1) * channels + 1:(u - receivers) * channels))
        scaled(k) = gradient(k) / channels
      end if
    end do
    partial(1, job%rank + 1) = dot_product(gradient, scaled)
    call meet()
    slope = sum(partial(1, :))
  end subroutine

  ! A residual goes to its receiver's node, and a receiver's term to each node that has one of its shots.
  subroutine count_floor()
    logical :: sent(0:job%nodes - 1)
    integer :: r, k, node
    do r = 1, receivers
      sent = .false.
      do k = start(r), start(r + 1) - 1
        node = home(shot(by_receiver(k)) - receivers, shots)
        call floor_bytes(node, home(r, receivers), 8d0 * (iterations + passes))
        if (.not. sent(node)) call floor_bytes(home(r, receivers), node, 8d0 * (iterations + passes))
        sent(node) = .true.
      end do
    end do
    ! A first read follows every barrier but the last of a pass.
    call floor_trips(2d0 * round - passes)
  end subroutine
end subroutine
