! A Fortran program starts in Fortran, so that the compiler's run-time library sets its own signal handlers.
program main
  use, intrinsic :: iso_c_binding
  implicit none
  interface
    integer(c_int) function job_main(argc, argv) bind(c)
      import
      integer(c_int), value :: argc
      type(c_ptr) :: argv(*)
    end function
  end interface
  character(16384), allocatable, target :: words(:)
  type(c_ptr), allocatable :: argv(:)
  integer :: last, i, length

  last = command_argument_count()
  allocate (words(0:last), argv(0:last + 1))
  argv = c_null_ptr
  do i = 0, last
    call get_command_argument(i, words(i), length)
    if (length >= len(words)) error stop "an argument is too long"
    words(i)(length + 1:) = c_null_char
    argv(i) = c_loc(words(i))
  end do
  call exit(job_main(last + 1, argv))
end program
