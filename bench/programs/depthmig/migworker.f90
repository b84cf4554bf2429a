! A worker of depthmig: migrates the shots that it is told to, and sums each into the image.
program migworker
  use depthmig_shared
  use depthmig_kirchhoff
  implicit none
  integer, parameter :: traces_per_beat = 10
  real, save :: slow(nz, aperture), down(nz, aperture), up(nz, aperture), partial(nz, aperture), trace(nt)
  integer :: slot, pid, order(3), shot, section, left
  real(8) :: began, migrated

  slot = argument(1, 1, max_workers)
  pid = getpid()
  call sv_begin_worker()
  call attach_control()
  call attach_the_rest()
  control%status(slot)%pid = pid
  shot = no_shot
  do
    call announce('idle')
    call sv_send(reports, 1, [slot, pid, shot])
    call handlers_feed_watchdog()
    do while (sv_receive(orders, slot, order, 1) == 0)
    end do
    shot = order(1)
    if (shot == stop_order) exit

    ! Shots that follow each other are on different sections.
    section = 1 + mod(shot - 1, control%sections)
    left = 1 + (nx - aperture) * ((shot - 1) / control%sections) / max(1, (control%shots - 1) / control%sections)
    began = sv_clock()
    call announce('migrating')
    call migrate()
    migrated = sv_clock()
    call announce('stacking')
    call stack_shot()
    write (*, '(3(a, i0), 3(a, f0.4))') 'worker ', pid, ' pass ', order(2), ' shot ', shot, &
      ' began ', began, ' migrated ', migrated, ' stacked ', sv_clock()
    flush (6)
  end do

contains

  subroutine announce(doing)
    character(*), intent(in) :: doing
    control%status(slot)%shot = shot
    control%status(slot)%doing = doing
    call beat()
  end subroutine

  subroutine beat()
    control%status(slot)%beats = control%status(slot)%beats + 1
  end subroutine

  subroutine migrate()
    real, parameter :: source = aperture / 2.0
    real :: receiver
    integer :: traces, number
    traces = control%traces
    call mean_slowness(velocity(:, left:left + aperture - 1, section), slow)
    call travel_times(slow, source, down)
    partial = 0
    do number = 1, traces
      receiver = aperture * (number - 0.5) / traces
      call read_trace(shot, number, receiver - source, trace)
      call travel_times(slow, receiver, up)
      call smear(trace, down, up, partial)
      if (mod(number, traces_per_beat) == 0) call beat()
    end do
  end subroutine

  subroutine stack_shot()
    integer :: line, part, stripe, first, last
    real :: gain
    line = line_of(section)
    gain = 4096.0 / control%traces
    do part = (left - 1) / stripe_width, (left + aperture - 2) / stripe_width
      stripe = (line - 1) * stripes_per_line + part + 1
      if (stripe <= control%stacked(shot)) cycle
      first = max(left, part * stripe_width + 1)
      last = min(left + aperture - 1, (part + 1) * stripe_width)
      call sv_semop(stripe - 1, -1)
      control%begun(stripe) = control%begun(stripe) + 1
      call stack(last - first + 1, partial(1, first - left + 1), gain, image(:, first:last, line))
      control%stacked(shot) = stripe
      control%finished(stripe) = control%finished(stripe) + 1
      call sv_semop(stripe - 1, 1)
    end do
  end subroutine
end program
