! usage: stacker WAY FILE KEY TURN ROUNDS. As stacker.c, through a unit with direct access.
program stacker
  use iso_c_binding
  implicit none
  interface
    integer(c_int) function semget(key, count, flags) bind(c)
      import
      integer(c_int), value :: key, count, flags
    end function
    integer(c_int) function semop(id, operation, count) bind(c)
      import
      integer(c_int), value :: id
      integer(c_short) :: operation(3)
      integer(c_size_t), value :: count
    end function
  end interface
  character(256) :: path
  integer :: set, turn, round
  integer(8) :: total

  call get_command_argument(2, path)
  set = semget(number(3), 2, int(o'1600'))
  turn = number(4)
  if (turn == 0) call change(0, 1)
  open (10, file=path, access='direct', recl=8, status='old')
  do round = 1, number(5)
    call change(turn, -1)
    read (10, rec=1) total
    write (10, rec=1) total + 1
    flush (10)
    call change(1 - turn, 1)
  end do

contains

  integer function number(place)
    integer :: place
    character(16) :: word
    call get_command_argument(place, word)
    read (word, *) number
  end function

  subroutine change(semaphore, by)
    integer :: semaphore, by
    if (semop(set, int([semaphore, by, 0], c_short), 1_c_size_t) /= 0) error stop 'semop'
  end subroutine
end program
