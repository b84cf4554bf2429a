! Fortran's view of job.h and ipc.h. Ranks, nodes and semaphores count from 0.
module job_library
  use, intrinsic :: iso_c_binding
  implicit none

  type, bind(c) :: job_type
    integer(c_int) :: rank, ranks, node, nodes, ranks_per_node
    real(c_double) :: size
  end type
  type(job_type), bind(c, name="job") :: job

  interface
    subroutine job_begin() bind(c)
    end subroutine
    subroutine job_end(steps) bind(c)
      import
      integer(c_int64_t), value :: steps
    end subroutine
    integer(c_int) function job_node_of(rank) bind(c)
      import
      integer(c_int), value :: rank
    end function
    integer(c_int64_t) function job_draw(low, high) bind(c)
      import
      integer(c_int64_t), value :: low, high
    end function
    integer(c_int64_t) function job_lengthened(count, least) bind(c)
      import
      integer(c_int64_t), value :: count, least
    end function
    subroutine job_credit(checksum) bind(c)
      import
      integer(c_int64_t), value :: checksum
    end subroutine
    subroutine job_debit(checksum) bind(c)
      import
      integer(c_int64_t), value :: checksum
    end subroutine
    subroutine floor_trips(trips) bind(c)
      import
      real(c_double), value :: trips
    end subroutine
    subroutine floor_bytes(from_node, to_node, bytes) bind(c)
      import
      integer(c_int), value :: from_node, to_node
      real(c_double), value :: bytes
    end subroutine
    type(c_ptr) function ipc_memory(bytes) bind(c)
      import
      integer(c_size_t), value :: bytes
    end function
    integer(c_int) function ipc_semaphores(count) bind(c)
      import
      integer(c_int), value :: count
    end function
    subroutine ipc_change(set, index, change) bind(c)
      import
      integer(c_int), value :: set, index, change
    end subroutine
    subroutine ipc_barrier(set, round) bind(c)
      import
      integer(c_int), value :: set
      integer(c_long), value :: round
    end subroutine
  end interface

contains

  integer function draw(low, high)
    integer, intent(in) :: low, high
    draw = int(job_draw(int(low, c_int64_t), int(high, c_int64_t)))
  end function

  integer function lengthened(count, least)
    integer, intent(in) :: count, least
    lengthened = int(job_lengthened(int(count, c_int64_t), int(least, c_int64_t)))
  end function
end module
