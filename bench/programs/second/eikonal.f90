! First-arrival times by upwind sweeps, one source after another. Each rank has a block of columns and sweeps it
! in bands of rows, each as soon as the rank before has finished that band. Semaphores pass the word both ways.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  real(4), pointer, contiguous :: time(:, :), slowness(:, :)
  integer :: nz, nx, width, bands, sources, first, last, ready, freed, source, band, top, bottom, i, j, rank

  nz = draw(5000, 9000)
  width = draw(150, 300)
  bands = draw(4, 8)
  sources = lengthened(150000000 / (nz * width), 4)
  nz = max(2 * bands, int(nz * sqrt(job%size)))
  width = max(2, int(width * sqrt(job%size)))
  nx = width * job%ranks + 1
  first = 2 + width * job%rank
  last = first + width - 1
  call c_f_pointer(ipc_memory(4_c_size_t * nz * nx), time, [nz, nx])
  call c_f_pointer(ipc_memory(4_c_size_t * nz * nx), slowness, [nz, nx])
  ready = ipc_semaphores(job%ranks)
  freed = ipc_semaphores(job%ranks)
  do j = first, last
    slowness(:, j) = [(1 + 0.3 * sin(0.011 * i + 0.007 * j), i = 1, nz)]
  end do
  call ipc_change(freed, job%rank, bands)

  call job_begin()
  do source = 1, sources
    if (job%rank == 0) time(:, 1) = [(0.37 * source + 0.5 * i, i = 1, nz)]
    do band = 1, bands
      top = 2 + (nz - 1) * (band - 1) / bands
      bottom = 1 + (nz - 1) * band / bands
      if (job%rank < job%ranks - 1) call ipc_change(freed, job%rank, -1)
      if (job%rank > 0) then
        call ipc_change(ready, job%rank, -1)
        call job_debit(checksum(time(top:bottom, first - 1)))
      end if
      do j = first, last
        if (band == 1) time(1, j) = 0.37 * source + 0.9 * j
        do i = top, bottom
          time(i, j) = arrival(time(i - 1, j), time(i, j - 1), slowness(i, j))
        end do
      end do
      if (job%rank > 0) call ipc_change(freed, job%rank - 1, 1)
      if (job%rank < job%ranks - 1) then
        call job_credit(checksum(time(top:bottom, last)))
        call ipc_change(ready, job%rank + 1, 1)
      end if
    end do
  end do
  call job_end(int(sources, c_int64_t))

  do j = first, last
    do i = 2, nz
      if (.not. abs(time(i, j) - arrival(time(i - 1, j), time(i, j - 1), slowness(i, j))) < 1e-5 * time(i, j)) then
        error stop "wrong answer"
      end if
    end do
  end do
  do rank = 1, job%ranks - 1
    call floor_bytes(job_node_of(rank - 1), job_node_of(rank), 4d0 * nz * sources)
  end do
  call floor_trips(3d0 * bands * sources)

contains

  pure real(4) function arrival(above, left, s)
    real(4), intent(in) :: above, left, s
    if (abs(above - left) >= s) then
      arrival = min(above, left) + s
    else
      arrival = (above + left + sqrt(2 * s * s - (above - left)**2)) / 2
    end if
  end function

  integer(c_int64_t) function checksum(edge)
    real(4), intent(in) :: edge(:)
    checksum = sum(int(transfer(edge, [0_c_int]), c_int64_t))
  end function
end subroutine
