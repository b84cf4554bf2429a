! Damped least squares by conjugate gradients. The matrix is sparse: near neighbours, and a few far cells that the
! same rays cross. All vectors are shared, and dot products go through a shared array of partial sums.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  integer, parameter :: couplings = 8
  real(8), pointer, contiguous :: vectors(:, :), partial(:, :)
  integer, parameter :: x = 1, r = 2, p = 3, q = 4
  real(8) :: rho, previous, alpha
  integer :: offset(couplings), n, rows, solves, iterations, first, last, set, solve, iteration, i, k
  integer(c_long) :: round

  rows = draw(120000, 250000)
  iterations = draw(20, 30)
  solves = lengthened(40000000 / (rows * iterations), 1)
  rows = max(100, int(rows * job%size))
  n = rows * job%ranks
  offset(1:4) = [1, 2, draw(rows / 400 + 3, rows / 200 + 3), draw(rows / 90 + 4, rows / 60 + 4)]
  offset(5:) = [(draw(rows / 50 + 5, rows / 8 + 5), k = 5, couplings)]
  first = rows * job%rank + 1
  last = first + rows - 1
  call c_f_pointer(ipc_memory(32_c_size_t * n), vectors, [n, 4])
  call c_f_pointer(ipc_memory(16_c_size_t * job%ranks), partial, [job%ranks, 2])
  set = ipc_semaphores(3)
  round = 0
  vectors(first:last, :) = 0

  call job_begin()
  do solve = 1, solves
    vectors(first:last, x) = 0
    vectors(first:last, r) = [(delay(i), i = first, last)]
    vectors(first:last, p) = vectors(first:last, r)
    rho = dot(r, r)
    do iteration = 1, iterations
      call multiply(vectors(:, p), vectors(:, q))
      alpha = rho / dot(p, q)
      do i = first, last
        vectors(i, x) = vectors(i, x) + alpha * vectors(i, p)
        vectors(i, r) = vectors(i, r) - alpha * vectors(i, q)
      end do
      previous = rho
      rho = dot(r, r)
      do i = first, last
        vectors(i, p) = vectors(i, r) + rho / previous * vectors(i, p)
      end do
      call meet()
    end do
    ! The residual that was carried along must be the true one, and at right angles to the solution.
    call multiply(vectors(:, x), vectors(:, q))
    do i = first, last
      if (.not. abs(delay(i) - vectors(i, q) - vectors(i, r)) < 1d-9) error stop "wrong answer"
    end do
    if (.not. abs(dot(x, r)) < 1d-7 * n) error stop "wrong answer"
  end do
  call job_end(int(solves * iterations, c_int64_t))

  do k = 1, job%ranks - 1
    call floor_bytes(job_node_of(k - 1), job_node_of(k), 8d0 * maxval(offset) * solves * (iterations + 1))
    call floor_bytes(job_node_of(k), job_node_of(k - 1), 8d0 * maxval(offset) * solves * (iterations + 1))
  end do
  call floor_trips(6d0 * solves * (iterations + 1))

contains

  real(8) function delay(cell)
    integer, intent(in) :: cell
    delay = modulo(cell * 0.6180339887d0 * solve + (cell * 1d-3)**2, 1d0) - 0.3d0
  end function

  subroutine meet()
    call ipc_barrier(set, round)
    round = round + 1
  end subroutine

  real(8) function dot(a, b)
    integer, intent(in) :: a, b
    integer :: side
    side = 1 + int(mod(round, 2_c_long))
    partial(job%rank + 1, side) = dot_product(vectors(first:last, a), vectors(first:last, b))
    call job_credit(job%ranks * checksum(partial(job%rank + 1:job%rank + 1, side)))
    call meet()
    dot = sum(partial(:, side))
    call job_debit(checksum(partial(:, side)))
  end function

  integer(c_int64_t) function checksum(values)
    real(8), intent(in) :: values(:)
    integer :: at
    checksum = 0
    do at = 1, size(values)
      checksum = checksum + shiftr(transfer(values(at), checksum), 32)
    end do
  end function

  subroutine multiply(from, to)
    real(8), intent(in) :: from(n)
    real(8), intent(inout) :: to(n)
    integer :: c, low, high, reach
    reach = maxval(offset)
    if (first > 1) then
      call job_credit(checksum(from(first:first + reach - 1)))
      call job_debit(checksum(from(first - reach:first - 1)))
    end if
    if (last < n) then
      call job_credit(checksum(from(last - reach + 1:last)))
      call job_debit(checksum(from(last + 1:last + reach)))
    end if
    to(first:last) = (2 * couplings + 0.05d0) * from(first:last)
    do c = 1, couplings
      low = max(first, 1 + offset(c))
      high = min(last, n - offset(c))
      to(low:last) = to(low:last) - from(low - offset(c):last - offset(c))
      to(first:high) = to(first:high) - from(first + offset(c):high + offset(c))
    end do
  end subroutine
end subroutine
