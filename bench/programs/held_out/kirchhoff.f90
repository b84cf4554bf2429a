! Kirchhoff prestack time migration in 3-D. Rank 0 reads sail lines into two shared buffers by turns, and waits for
! a buffer's count of users to reach zero before it fills it again. The others own inlines of the shared image, dealt
! out in turn, and sum each trace into those within its aperture. So the work follows the boat across the survey.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  integer, parameter :: header = 60  ! Words before the samples. The first three are midpoint x, y and half offset.
  real, parameter :: bin = 25, interval = 0.004
  real, pointer, contiguous :: image(:, :, :), buffer(:, :, :)
  real, allocatable :: slowness(:), wanted(:), trace(:)
  logical, allocatable :: reached(:)
  real :: aperture, at(3)
  integer :: nt, nx, ny, batch, batches, sail_lines, workers, users, posted, b, side, i, x, y, rank

  if (job%ranks < 2) error stop "needs at least 2 ranks"
  workers = job%ranks - 1
  nt = draw(900, 1100)
  nx = max(8, int(draw(110, 150) * sqrt(job%size)))
  ny = max(10, int(draw(110, 150) * sqrt(job%size) * job%ranks / 24))
  aperture = draw(22, 25)
  batch = max(16, int(draw(180, 220) * min(1d0, job%size)))
  batches = lengthened(13, 4)
  sail_lines = draw(7, 12)
  allocate (slowness(nt), wanted(nt), trace(header + nt), reached(0:job%nodes - 1))
  slowness(:) = [((bin / interval / (1500 + 2000.0 * i / nt))**2, i = 1, nt)]  ! Squared, in samples for each bin.
  call c_f_pointer(ipc_memory(4_c_size_t * nt * nx * ny), image, [nt, nx, ny])
  call c_f_pointer(ipc_memory(8_c_size_t * (header + nt) * batch), buffer, [header + nt, batch, 2])
  users = ipc_semaphores(2)
  posted = ipc_semaphores(job%ranks)
  if (job%rank > 0) image(:, :, job%rank::workers) = 0

  call job_begin()
  do b = 0, batches - 1
    side = mod(b, 2)
    if (job%rank == 0) then
      call ipc_change(users, side, 0)
      do i = 1, batch
        call read_trace(b * batch + i, buffer(:, i, side + 1))
      end do
      call ipc_change(users, side, workers)
      do rank = 1, workers
        call ipc_change(posted, rank, 1)
      end do
    else
      call ipc_change(posted, job%rank, -1)
      do y = job%rank, ny, workers
        do x = 1, nx
          do i = 1, batch
            if (reaches(buffer(:3, i, side + 1), x, y)) call migrate(buffer(:, i, side + 1), x, y, image(:, x, y))
          end do
        end do
      end do
      call ipc_change(users, side, -1)
    end if
  end do
  call job_end(int(batches, c_int64_t))

  ! One trace of each inline is migrated again, from private input.
  do y = job%rank + 1, ny, job%ranks
    x = 1 + mod(37 * y, nx)
    wanted(:) = 0
    do i = 1, batches * batch
      if (.not. reaches(geometry(i), x, y)) cycle
      call read_trace(i, trace)
      call migrate(trace, x, y, wanted)
    end do
    if (.not. all(abs(image(:, x, y) - wanted) < 0.02)) error stop "wrong answer"
  end do

  if (job%rank /= 0) return
  do i = 1, batches * batch
    at = geometry(i)
    reached(:) = .false.
    do y = max(1, ceiling(at(2) - aperture)), min(ny, floor(at(2) + aperture))
      reached(job_node_of(1 + mod(y - 1, workers))) = .true.
    end do
    do x = 1, job%nodes - 1
      if (reached(x)) call floor_bytes(x - 1, x, 4d0 * nt)
    end do
  end do
  call floor_trips(2d0 * batches)

contains

  ! Whole bins, so that the aperture's edge does not depend on rounding.
  pure function geometry(number)
    integer, intent(in) :: number
    real :: geometry(3)
    integer :: per_line
    per_line = batches * batch / sail_lines + 1
    geometry(1) = 1 + mod(number, per_line) * nx / per_line
    geometry(2) = (2 * (number / per_line) + 1) * ny / (2 * sail_lines) + 2 * mod(number, 8) - 7
    geometry(3) = 4 + mod(7 * number, 57)
  end function

  pure logical function reaches(place, column, row)
    real, intent(in) :: place(3)
    integer, intent(in) :: column, row
    reaches = (place(1) - column)**2 + (place(2) - row)**2 <= aperture**2
  end function

  subroutine read_trace(number, words)
    integer, intent(in) :: number
    real, intent(out) :: words(header + nt)
    integer :: t
    words(:header) = 0
    words(:3) = geometry(number)
    do t = 1, nt
      words(header + t) = sin((0.2 + 0.003 * mod(number, 101)) * t + mod(number, 997)) * min(1.0, (nt - t) / 50.0)
    end do
  end subroutine

  subroutine migrate(words, column, row, total)
    real, intent(in) :: words(header + nt)
    integer, intent(in) :: column, row
    real, intent(inout) :: total(nt)
    real :: to_source, to_receiver, time
    integer :: t, k
    to_source = (words(1) - words(3) - column)**2 + (words(2) - row)**2
    to_receiver = (words(1) + words(3) - column)**2 + (words(2) - row)**2
    do t = 2, nt
      time = sqrt(0.25 * t * t + to_source * slowness(t)) + sqrt(0.25 * t * t + to_receiver * slowness(t))
      k = int(time)
      if (k >= nt) cycle
      total(t) = total(t) + t / time * ((k + 1 - time) * words(header + k) + (time - k) * words(header + k + 1))
    end do
  end subroutine
end subroutine
