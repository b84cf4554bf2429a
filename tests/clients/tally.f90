program tally
  use iso_c_binding
  implicit none
  type, bind(c) :: sembuf
    integer(c_short) :: number, change, flags
  end type
  type, bind(c) :: message
    integer(c_long) :: kind, pid
  end type
  interface
    integer(c_int) function semget(key, count, flags) bind(c)
      import
      integer(c_int), value :: key, count, flags
    end function
    integer(c_int) function semop(id, ops, count) bind(c)
      import
      integer(c_int), value :: id
      type(sembuf) :: ops(*)
      integer(c_size_t), value :: count
    end function
    integer(c_int) function shmget(key, size, flags) bind(c)
      import
      integer(c_int), value :: key, flags
      integer(c_size_t), value :: size
    end function
    type(c_ptr) function shmat(id, address, flags) bind(c)
      import
      integer(c_int), value :: id, flags
      type(c_ptr), value :: address
    end function
    integer(c_int) function msgget(key, flags) bind(c)
      import
      integer(c_int), value :: key, flags
    end function
    integer(c_int) function msgsnd(id, text, size, flags) bind(c)
      import
      integer(c_int), value :: id, flags
      type(message) :: text
      integer(c_size_t), value :: size
    end function
    integer(c_long) function msgrcv(id, text, size, kind, flags) bind(c)
      import
      integer(c_int), value :: id, flags
      type(message) :: text
      integer(c_size_t), value :: size
      integer(c_long), value :: kind
    end function
  end interface

  integer(c_int), parameter :: create = int(o'1600'), cells = 2000
  integer(c_short), parameter :: undo = 4096
  character(16) :: word, role
  integer(c_int) :: key, rounds, set, queue, round
  real(c_double), pointer, volatile :: grid(:)
  type(message) :: note

  call get_command_argument(1, word)
  read (word, *) key
  call get_command_argument(2, role)
  call get_command_argument(3, word)
  read (word, *) rounds
  set = semget(key, 1, create)
  queue = msgget(key, create)
  call c_f_pointer(shmat(shmget(key, 8_c_size_t*cells, create), c_null_ptr, 0), grid, [cells])

  if (role == 'add') then
    do round = 1, rounds
      call take()
      grid = grid + round
      if (semop(set, [sembuf(0, -1, undo)], 1_c_size_t) /= 0) error stop 'semop'
    end do
    call take()  ! left to SEM_UNDO
    note = message(7, getpid())
    if (msgsnd(queue, note, 8_c_size_t, 0) /= 0) error stop 'msgsnd'
  else
    do round = 1, 3
      if (msgrcv(queue, note, 8_c_size_t, 7_c_long, 0) /= 8) error stop 'msgrcv'
    end do
    call take()
    if (maxval(grid) /= minval(grid)) error stop 'the cells differ'
    print '(i0)', nint(grid(1))
  end if
contains
  subroutine take()
    if (semop(set, [sembuf(0, 0, 0), sembuf(0, 1, undo)], 2_c_size_t) /= 0) error stop 'semop'
  end subroutine
end program
