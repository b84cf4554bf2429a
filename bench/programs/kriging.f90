! Ties horizons to wells by kriging. The covariance matrix is shared, and is factored in place by Cholesky's method.
! Panels of columns are dealt out in turn, and a semaphore for each says that it is ready. One rank then solves.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  real(8), pointer, contiguous :: a(:, :), weight(:)
  real(8), allocatable :: east(:), north(:), mistie(:)
  real(8) :: reach
  integer :: n, width, panels, horizons, ready, gate, horizon, p, q, i, j, node

  n = max(60, int(draw(3400, 4200) * sqrt(job%size * job%ranks / 24)))
  width = draw(20, 44)
  panels = (n + width - 1) / width
  horizons = lengthened(4, 1)
  allocate (east(n), north(n), mistie(n))
  east(:) = [(draw(0, 30000), i = 1, n)]
  north(:) = [(draw(0, 18000), i = 1, n)]
  call c_f_pointer(ipc_memory(8_c_size_t * n * n), a, [n, n])
  call c_f_pointer(ipc_memory(8_c_size_t * n), weight, [n])
  ready = ipc_semaphores(panels)
  gate = ipc_semaphores(3)
  do p = job%rank, panels - 1, job%ranks
    a(:, first(p):last(p)) = 0
  end do

  call job_begin()
  do horizon = 1, horizons
    reach = draw(1500, 5000)
    mistie(:) = [(draw(-400, 400) / 10d0, i = 1, n)]
    do p = job%rank, panels - 1, job%ranks
      do j = first(p), last(p)
        a(j:, j) = [(covariance(i, j), i = j, n)]
      end do
    end do
    if (job%rank == 0) call factor(a, 0)
    do p = 0, panels - 1
      call ipc_change(ready, p, -1)
      do q = p + 1, panels - 1
        if (mod(q, job%ranks) /= job%rank) cycle
        do j = first(q), last(q)
          call eliminate(a, j, first(p), last(p))
        end do
        if (q == p + 1) call factor(a, q)
      end do
    end do
    if (job%rank == 0) call solve(a, weight)
    call ipc_barrier(gate, 0_c_long)
    ! The kriged surface must pass through every well.
    do j = job%rank + 1, n, job%ranks
      if (.not. abs(sum([(covariance(i, j) * weight(i), i = 1, n)]) - mistie(j)) < 1d-7) error stop "wrong answer"
    end do
    call ipc_barrier(gate, 1_c_long)
  end do
  call job_end(int(horizons * panels, c_int64_t))

  ! Each node can pass a panel on to the next.
  do p = 0, panels - 1
    do node = home(p), home(p) + job%nodes - 2
      call floor_bytes(mod(node, job%nodes), mod(node + 1, job%nodes), &
                       8d0 * horizons * sum([(n - j + 1, j = first(p), last(p))]))
    end do
    if (home(p) /= home(p + 1)) call floor_trips(2d0 * horizons)
  end do
  call floor_trips(3d0 * horizons)

contains

  pure integer function first(panel)
    integer, intent(in) :: panel
    first = panel * width + 1
  end function

  pure integer function last(panel)
    integer, intent(in) :: panel
    last = min(n, (panel + 1) * width)
  end function

  integer function home(panel)
    integer, intent(in) :: panel
    home = job_node_of(mod(panel, job%ranks))
  end function

  pure real(8) function covariance(one, other)
    integer, intent(in) :: one, other
    covariance = exp(-sqrt((east(one) - east(other))**2 + (north(one) - north(other))**2) / reach)
    if (one == other) covariance = 1.1d0
  end function

  subroutine eliminate(l, column, from, to)
    real(8), intent(inout) :: l(n, n)
    integer, intent(in) :: column, from, to
    integer :: k
    do k = from, to
      l(column:, column) = l(column:, column) - l(column, k) * l(column:, k)
    end do
  end subroutine

  subroutine factor(l, panel)
    real(8), intent(inout) :: l(n, n)
    integer, intent(in) :: panel
    integer :: k
    do k = first(panel), last(panel)
      call eliminate(l, k, first(panel), k - 1)
      l(k:, k) = l(k:, k) / sqrt(l(k, k))
    end do
    call ipc_change(ready, panel, job%ranks)
  end subroutine

  subroutine solve(l, x)
    real(8), intent(in) :: l(n, n)
    real(8), intent(out) :: x(n)
    integer :: k
    x = mistie
    do k = 1, n
      x(k) = x(k) / l(k, k)
      x(k + 1:) = x(k + 1:) - x(k) * l(k + 1:, k)
    end do
    do k = n, 1, -1
      x(k) = (x(k) - dot_product(l(k + 1:, k), x(k + 1:))) / l(k, k)
    end do
  end subroutine
end subroutine
