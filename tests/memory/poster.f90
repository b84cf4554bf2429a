! What poster.c does, for character assignment and internal writes.
program poster
  use, intrinsic :: iso_c_binding
  implicit none
  interface
    integer(c_int) function shmget(key, bytes, flags) bind(c)
      import
      integer(c_int), value :: key, flags
      integer(c_size_t), value :: bytes
    end function
    type(c_ptr) function shmat(id, address, flags) bind(c)
      import
      integer(c_int), value :: id, flags
      type(c_ptr), value :: address
    end function
    subroutine usleep(microseconds) bind(c)
      import
      integer(c_int), value :: microseconds
    end subroutine
  end interface
  integer, parameter :: rounds = 120, rows = 12
  type status_row
    character(64) :: doing
  end type
  type(status_row), pointer :: board(:)
  type(status_row) :: twin(rows)
  character(16) :: way
  integer :: key, round, i, ended

  call get_command_argument(1, way)
  read (way, *) key
  call get_command_argument(2, way)
  call c_f_pointer(shmat(shmget(key, 4096_c_size_t, int(o'1600')), c_null_ptr, 0), board, [rows])
  round = 0
  do
    read (*, *, iostat=ended)
    if (ended /= 0) exit
    do i = 1, rounds
      round = round + 1
      call usleep(500)
      call post(board(1 + mod(round, rows))%doing)
      call usleep(500)
      call post(twin(1 + mod(round, rows))%doing)
      if (mod(i, rows) /= 0) cycle
      if (any(board%doing /= twin%doing)) error stop 'the page is unlike its twin'
    end do
    write (*, '(a)') 'posted'
    flush (6)
  end do

contains

  subroutine post(doing)
    character(*), intent(out) :: doing
    character(*), parameter :: words = 'migrating, stacking, and waiting for the next shot'
    if (way == 'assign') then
      doing = words(1 + mod(round, 9):10 + mod(round, 40))
    else if (way == 'write') then
      write (doing, '(a, i0, 2a)') 'shot ', round, ': ', words(1:1 + mod(round, 40))
    else
      write (doing, '(a, i0, a, f6.1, a)') 'shot ', round, ' at ', round / 7.0, '%'
    end if
  end subroutine
end program
