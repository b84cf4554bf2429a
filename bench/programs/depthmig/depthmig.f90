! Kirchhoff depth migration with a velocity update between passes, as a whole suite of the 1990s.
!
!     depthmig WORKERS PASSES SHOTS TRACES SECTIONS LINES >> log
!
! The model has SECTIONS sections of 2 MB, and the image has LINES. The master starts each migworker, and replaces
! one that dies or whose heartbeat stops. The current folder gives the keys.
program depthmig
  use depthmig_shared
  use depthmig_kirchhoff
  implicit none
  integer, parameter :: patience = 120 ! Seconds without a heartbeat.
  integer, parameter :: starting = -1, idle = 0
  integer :: pids(max_workers), task(max_workers) ! A task is one of the above, or a shot.
  integer :: last_beats(max_workers) = 0, last_heard(max_workers) = 0
  integer :: backlog(max_workers), backlog_size = 0 ! The shots of workers that died.
  integer :: workers, passes, sizes(4), pass, slot, i, shots_left, deaths = 0, last_tick = 0
  integer(8) :: checksum = 0
  character(4096) :: worker_program
  real(8) :: began

  workers = argument(1, 1, max_workers)
  passes = argument(2, 1, 100)
  sizes = [argument(3, 1, max_shots), argument(4, 1, 100000), argument(5, 1, 100000), argument(6, 1, max_lines)]
  call get_command_argument(0, worker_program)
  worker_program = worker_program(:index(worker_program, '/', back=.true.))//'migworker'

  call sv_begin_master()
  call attach_control()
  control%shots = sizes(1)
  control%traces = sizes(2)
  control%sections = sizes(3)
  control%lines = sizes(4)
  call attach_the_rest()
  call log_phase('load', 0)
  do i = 1, control%sections
    call start_model(velocity(:, :, i), i)
  end do
  call log_phase('start', 0)
  do slot = 1, workers
    call start_worker(slot)
  end do
  do while (any(task(:workers) == starting))
    call await_event()
  end do

  began = sv_clock()
  do pass = 1, passes
    if (pass > 1) call update_model()
    do while (.not. migrate_all())
      write (*, '(a)') 'a worker died while it was stacking, so the pass is run again'
    end do
    call log_phase('check', pass)
    do i = 1, control%lines
      call add_to_checksum(image(:, :, i), checksum)
    end do
  end do
  call log_phase('stop', 0)
  write (*, '(a, z12.12, a, f0.4, a, i0)') 'checksum ', checksum, ' seconds ', sv_clock() - began, ' deaths ', deaths
  flush (6)
  call stop_workers()
  call sv_remove()

contains

  subroutine log_phase(name, number)
    character(*), intent(in) :: name
    integer, intent(in) :: number
    write (*, '(3a, i0, a, f0.4)') 'phase ', name, ' ', number, ' at ', sv_clock()
    flush (6)
  end subroutine

  subroutine start_worker(slot)
    integer, intent(in) :: slot
    pids(slot) = sv_spawn(trim(worker_program)//c_null_char, slot)
    task(slot) = starting
  end subroutine

  ! False if the image is spoilt.
  logical function migrate_all()
    integer :: next, slot, stripes
    stripes = stripes_per_line * control%lines
    call log_phase('clear', pass)
    image = 0
    control%begun(:stripes) = 0
    control%finished(:stripes) = 0
    control%stacked(:control%shots) = 0
    call log_phase('migrate', pass)
    shots_left = sizes(1)
    next = 1
    do while (shots_left > 0)
      do slot = 1, workers
        if (task(slot) /= idle) cycle
        if (backlog_size > 0) then
          task(slot) = backlog(backlog_size)
          backlog_size = backlog_size - 1
        else if (next <= sizes(1)) then
          task(slot) = next
          next = next + 1
        else
          exit
        end if
        last_heard(slot) = sv_ticks()
        call sv_send(orders, slot, [task(slot), pass, 0])
      end do
      call await_event()
    end do
    migrate_all = all(control%begun(:stripes) == control%finished(:stripes))
  end function

  subroutine update_model()
    real :: factors(nz, max_lines)
    integer :: line, section
    save factors
    call log_phase('update', pass)
    do line = 1, control%lines
      call pick_corrections(image(:, :, line), factors(:, line))
    end do
    do section = 1, control%sections
      call correct_model(velocity(:, :, section), factors(:, line_of(section)))
    end do
  end subroutine

  ! Waits for a report, a death or the watchdog's tick.
  subroutine await_event()
    integer :: report(3), pid
    if (sv_receive(reports, 0, report, 1) /= 0) then
      ! The last report of a worker that has been replaced does not count.
      if (report(2) == pids(report(1))) then
        if (report(3) /= no_shot) shots_left = shots_left - 1
        task(report(1)) = idle
      end if
    end if
    do
      pid = sv_next_ended()
      if (pid == 0) exit
      call replace_worker(findloc(pids(:workers), pid, 1))
    end do
    if (sv_ticks() /= last_tick) call check_heartbeats()
  end subroutine

  subroutine replace_worker(slot)
    integer, intent(in) :: slot
    integer :: order(3)
    write (*, '(a, i0, 2a)') 'lost worker ', pids(slot), ', which was ', trim(control%status(slot)%doing)
    flush (6)
    deaths = deaths + 1
    if (deaths > 100 + workers) then
      call sv_remove()
      error stop 'too many workers have died'
    end if
    do while (sv_receive(orders, slot, order, 0) /= 0)
    end do
    if (task(slot) > 0) then
      backlog_size = backlog_size + 1
      backlog(backlog_size) = task(slot)
    end if
    call start_worker(slot)
  end subroutine

  subroutine check_heartbeats()
    integer :: slot, beats
    last_tick = sv_ticks()
    do slot = 1, workers
      beats = control%status(slot)%beats
      if (beats /= last_beats(slot) .or. task(slot) <= 0) last_heard(slot) = last_tick
      last_beats(slot) = beats
      if (last_tick - last_heard(slot) > patience) call kill(pids(slot), 9)
    end do
  end subroutine

  subroutine stop_workers()
    integer :: slot, left, report(3), ignored
    do slot = 1, workers
      call sv_send(orders, slot, [stop_order, 0, 0])
    end do
    left = workers
    do while (left > 0)
      if (sv_next_ended() /= 0) then
        left = left - 1
      else
        ignored = sv_receive(reports, 0, report, 1) ! Until a signal comes.
      end if
    end do
  end subroutine
end program
