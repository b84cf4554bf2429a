! What the master and its workers share: three segments, two queues, and a lock for each stripe of the image.
module depthmig_shared
  use, intrinsic :: iso_c_binding
  implicit none

  integer, parameter :: nz = 500, nx = 1000 ! Of one vertical section.
  integer, parameter :: aperture = 96 ! Columns that one shot images.
  integer, parameter :: stripe_width = 40, stripes_per_line = nx / stripe_width
  integer, parameter :: max_workers = 1024, max_lines = 200, max_shots = 100000
  integer, parameter :: orders = 0, reports = 1
  integer, parameter :: no_shot = 0, stop_order = -1

  type worker_status
    integer :: pid, shot, beats
    character(20) :: doing
  end type

  type control_block
    integer :: sections, lines, shots, traces
    type(worker_status) :: status(max_workers)
    ! Sums into each stripe. They differ at the end of a pass if a worker died in the middle of one.
    integer :: begun(stripes_per_line * max_lines), finished(stripes_per_line * max_lines)
    ! The last stripe that has each shot. A shot that is run again skips up to there.
    integer :: stacked(max_shots)
  end type

  type(control_block), pointer, volatile :: control
  real, pointer, contiguous :: velocity(:, :, :)
  integer, pointer, contiguous :: image(:, :, :) ! In fixed point, so that the order of sums does not matter.

  interface
    subroutine sv_begin_master() bind(c)
    end subroutine
    subroutine sv_begin_worker() bind(c)
    end subroutine
    subroutine handlers_feed_watchdog() bind(c)
    end subroutine
    subroutine sv_remove() bind(c)
    end subroutine
    type(c_ptr) function sv_segment(index, bytes) bind(c)
      import
      integer(c_int), value :: index
      integer(c_size_t), value :: bytes
    end function
    subroutine sv_open(lock_count) bind(c)
      import
      integer(c_int), value :: lock_count
    end subroutine
    subroutine sv_semop(index, change) bind(c)
      import
      integer(c_int), value :: index, change
    end subroutine
    subroutine sv_send(queue, type, words) bind(c)
      import
      integer(c_int), value :: queue, type
      integer(c_int), intent(in) :: words(3)
    end subroutine
    integer(c_int) function sv_receive(queue, type, words, waits) bind(c)
      import
      integer(c_int), value :: queue, type, waits
      integer(c_int), intent(out) :: words(3)
    end function
    integer(c_int) function sv_spawn(program, slot) bind(c)
      import
      character(kind=c_char), intent(in) :: program(*)
      integer(c_int), value :: slot
    end function
    integer(c_int) function sv_next_ended() bind(c)
      import
    end function
    integer(c_int) function sv_ticks() bind(c)
      import
    end function
    real(c_double) function sv_clock() bind(c)
      import
    end function
  end interface

contains

  subroutine attach_control()
    type(control_block), pointer :: block
    call c_f_pointer(sv_segment(0, storage_size(block, c_size_t) / 8), block)
    control => block
  end subroutine

  ! The control block has their sizes.
  subroutine attach_the_rest()
    call c_f_pointer(sv_segment(1, 4_c_size_t * nz * nx * control%sections), velocity, [nz, nx, control%sections])
    call c_f_pointer(sv_segment(2, 4_c_size_t * nz * nx * control%lines), image, [nz, nx, control%lines])
    call sv_open(stripes_per_line * control%lines)
  end subroutine

  ! The line of the image under a section of the model.
  integer function line_of(section)
    integer, intent(in) :: section
    line_of = 1 + (section - 1) * control%lines / control%sections
  end function

  integer function argument(position, least, most)
    integer, intent(in) :: position, least, most
    character(32) :: text
    integer :: error
    call get_command_argument(position, text)
    read (text, *, iostat=error) argument
    if (error /= 0) argument = least - 1
    if (argument < least .or. argument > most) then
      write (0, '(3(a, i0))') 'argument ', position, ' must be a number from ', least, ' to ', most
      call exit(2)
    end if
  end function
end module
