! Scattering by a salt body, one frequency at a time, with a direct solver. The dense matrix is factored in place,
! by panels of columns that are dealt out in turn. A semaphore for each panel says that it is final. Each rank then
! solves for its own sources, and checks them against the integral equation.
subroutine rank_main() bind(c)
  use job_library
  implicit none
  integer, parameter :: sources = 3
  complex(8), pointer, contiguous :: a(:, :)
  complex(8), allocatable :: green(:, :), field(:, :)
  real(8), allocatable :: contrast(:)
  integer :: n, nz, nx, width, panels, frequencies, finished, set, frequency, panel, k, i, j, node

  n = max(60, int(draw(740, 900) * (job%ranks * job%size)**(1d0 / 3)))
  nz = draw(int(sqrt(n / 4d0)), int(sqrt(n / 1d0)))
  nx = n / nz
  n = nx * nz
  width = draw(10, 22)
  panels = (n + width - 1) / width
  frequencies = lengthened(5, 2)
  call c_f_pointer(ipc_memory(16_c_size_t * n * n), a, [n, n])
  finished = ipc_semaphores(panels)
  set = ipc_semaphores(3)
  allocate(green(1 - nz:nz - 1, 0:nx - 1), field(n, sources))
  contrast = [(draw(200, 1000) * 1d-3, j = 1, n)]

  call job_begin()
  do frequency = 1, frequencies
    call tabulate(0.3d0 + 0.9d0 * frequency / frequencies)
    do panel = job%rank, panels - 1, job%ranks
      do j = first(panel), last(panel)
        a(:, j) = column(j)
      end do
    end do
    field = incident()

    if (job%rank == 0) call factor(0)
    do k = 0, panels - 1
      call ipc_change(finished, k, -1)
      do panel = job%rank, panels - 1, job%ranks
        if (panel <= k) cycle
        call eliminate(first(k), last(k), a(:, first(panel):last(panel)))
        if (panel == k + 1) call factor(panel)
      end do
      call eliminate(first(k), last(k), field)
    end do

    do j = n, 1, -1
      do i = 1, sources
        field(j, i) = field(j, i) / a(j, j)
        field(:j - 1, i) = field(:j - 1, i) - a(:j - 1, j) * field(j, i)
      end do
    end do
    call check()
    call ipc_barrier(set, int(frequency, c_long))
  end do
  call job_end(int(frequencies * panels, c_int64_t))

  do panel = 0, panels - 1
    k = job_node_of(mod(panel, job%ranks))
    do node = 0, job%nodes - 1
      call floor_bytes(k, node, 16d0 * n * (last(panel) - first(panel) + 1) * frequencies)
    end do
    ! A panel that waits for another node's needs its semaphore, and then its columns.
    if (k /= job_node_of(mod(panel + 1, job%ranks))) call floor_trips(2d0 * frequencies)
  end do
  call floor_trips(2d0 * frequencies)

contains

  integer function first(index)
    integer, intent(in) :: index
    first = index * width + 1
  end function

  integer function last(index)
    integer, intent(in) :: index
    last = min(n, (index + 1) * width)
  end function

  ! It is scaled so that the diagonal dominates, and no pivoting is needed.
  subroutine tabulate(wavenumber)
    real(8), intent(in) :: wavenumber
    real(8) :: phase
    integer :: x, z
    do x = 0, nx - 1
      do z = 1 - nz, nz - 1
        phase = wavenumber * max(0.4d0, hypot(real(x, 8), real(z, 8)))
        green(z, x) = cmplx(-bessel_y0(phase), bessel_j0(phase), 8)
      end do
    end do
    green = green / (2 * sum(abs(green)))
  end subroutine

  function column(cell)
    integer, intent(in) :: cell
    complex(8) :: column(n)
    integer :: x, z
    z = mod(cell - 1, nz)
    do x = 0, nx - 1
      column(x * nz + 1:(x + 1) * nz) = -contrast(cell) * green(-z:nz - 1 - z, abs(x - (cell - 1) / nz))
    end do
    column(cell) = column(cell) + 1
  end function

  ! Plane waves, at another angle for each source.
  function incident()
    complex(8) :: incident(n, sources)
    real(8) :: angle
    integer :: source, cell
    do source = 1, sources
      angle = 3d0 * (job%rank * sources + source) / (job%ranks * sources)
      do cell = 0, n - 1
        incident(cell + 1, source) = exp(cmplx(0, cos(angle) * (cell / nz) + sin(angle) * mod(cell, nz), 8))
      end do
    end do
  end function

  subroutine eliminate(from, to, columns)
    integer, intent(in) :: from, to
    complex(8), contiguous, intent(inout) :: columns(:, :)
    integer :: c, pivot
    do c = 1, size(columns, 2)
      do pivot = from, min(to, n - 1)
        call take_away(n - pivot, columns(pivot, c), a(pivot + 1:, pivot), columns(pivot + 1:, c))
      end do
    end do
  end subroutine

  subroutine take_away(count, times, x, y)
    integer, intent(in) :: count
    complex(8), intent(in) :: times, x(count)
    complex(8), intent(inout) :: y(count)
    y = y - times * x
  end subroutine

  subroutine factor(index)
    integer, intent(in) :: index
    integer :: pivot
    do pivot = first(index), last(index)
      a(pivot + 1:, pivot) = a(pivot + 1:, pivot) * (1 / a(pivot, pivot))
      call eliminate(pivot, pivot, a(:, pivot + 1:last(index)))
    end do
    call ipc_change(finished, index, job%ranks)
  end subroutine

  subroutine check()
    complex(8) :: residual(n, sources), coupling(n)
    integer :: cell, source
    residual = incident()
    do cell = 1, n
      coupling = column(cell)
      do source = 1, sources
        call take_away(n, field(cell, source), coupling, residual(:, source))
      end do
    end do
    if (.not. all(abs(residual) < 1d-11)) error stop "wrong answer"
  end subroutine
end subroutine
