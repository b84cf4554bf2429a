! Fits a reflectivity log to an angle gather by differential evolution. Two generations of models are shared. Each
! trial mixes three random members, and is modelled only until it is seen to fit worse than the one it would replace.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  real, pointer, contiguous :: model(:, :, :), misfit(:, :)
  real, allocatable :: wavelet(:, :), observed(:, :), trial(:)
  integer, allocatable :: parent(:, :)
  real :: fit, phase
  integer :: layers, angles, taps, each, members, generations, first, last, gate, generation, old, new, m, k, top, base

  layers = max(40, int(draw(1800, 2800) * job%size))
  angles = draw(24, 36)
  taps = draw(50, 70)
  each = draw(6, 12)
  members = each * job%ranks
  generations = lengthened(3000 / each, 2)
  first = each * job%rank + 1
  last = first + each - 1
  allocate (wavelet(taps, angles), observed(layers, angles), trial(layers), parent(3, members))
  trial(:) = [(draw(-200, 200) / 1e3, k = 1, layers)]
  do m = 1, angles
    do k = 1, taps
      phase = ((k - taps / 2) * 6.0 / taps * cos(0.025 * m))**2
      wavelet(k, m) = (1 - 2 * phase) * exp(-phase)
    end do
    observed(:, m) = synthetic(trial, m)
  end do
  call c_f_pointer(ipc_memory(8_c_size_t * layers * members), model, [layers, members, 2])
  call c_f_pointer(ipc_memory(8_c_size_t * members), misfit, [members, 2])
  gate = ipc_semaphores(3)
  do m = first, last
    model(:, m, 1) = [(real(modulo(sin(k + 0.37d0 * m) * 43758.5d0, 0.4d0)) - 0.2, k = 1, layers)]
    misfit(m, 1) = misfit_of(model(:, m, 1), huge(fit))
  end do
  new = 1

  call job_begin()
  do generation = 1, generations
    old = new
    new = 3 - old
    parent(:, :) = reshape([(draw(1, members), k = 1, 3 * members)], [3, members])
    do m = first, last
      call job_credit(count(parent == m) * checksum(model(:, m, old)))
      do k = 1, 3
        call job_debit(checksum(model(:, parent(k, m), old)))
      end do
      top = 1 + mod(parent(1, m) * 131 + generation * 17, layers)
      base = min(layers, top + mod(parent(2, m) * 59, layers))
      trial(:) = model(:, m, old)
      trial(top:base) = model(top:base, parent(1, m), old) &
                        + 0.6 * (model(top:base, parent(2, m), old) - model(top:base, parent(3, m), old))
      fit = misfit_of(trial, misfit(m, old))
      model(:, m, new) = merge(trial, model(:, m, old), fit < misfit(m, old))
      misfit(m, new) = min(fit, misfit(m, old))
    end do
    call job_credit(checksum(misfit(first:last, new)))
    call ipc_barrier(gate, int(generation, c_long))
    if (job%rank == 0) call job_debit(checksum(misfit(:, new)))
  end do
  call job_end(int(generations, c_int64_t))

  do m = first, last
    if (.not. abs(misfit_of(model(:, m, new), huge(fit)) / misfit(m, new) - 1) < 1e-4) error stop "wrong answer"
  end do
  do m = 0, job%nodes - 1
    do k = 0, job%nodes - 1
      call floor_bytes(m, k, 4d0 * layers * generations * members / job%nodes * (1 - exp(-3d0 / job%nodes)))
    end do
  end do
  call floor_trips(2d0 * generations)

contains

  function synthetic(series, angle) result(trace)
    real, intent(in) :: series(layers)
    integer, intent(in) :: angle
    real :: trace(layers)
    integer :: tap
    trace = 0
    do tap = 1, min(taps, layers)
      trace(tap:) = trace(tap:) + wavelet(tap, angle) * series(:layers - tap + 1)
    end do
  end function

  real function misfit_of(series, enough) result(total)
    real, intent(in) :: series(layers), enough
    integer :: angle
    total = 0
    do angle = 1, angles
      total = total + sum((synthetic(series, angle) - observed(:, angle))**2)
      if (total > enough) return
    end do
  end function

  integer(c_int64_t) function checksum(values)
    real, intent(in) :: values(:)
    checksum = sum(int(transfer(values, [0]), c_int64_t))
  end function
end subroutine
