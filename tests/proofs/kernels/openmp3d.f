c     A 3-D stencil whose planes are shared out among OpenMP threads.
      subroutine kernel(a, b, c, n1, n2)
      real a(n1, 20, n2/20), b(n1, 20, n2/20), c(n1, 20, n2/20)
c$omp parallel do num_threads(3)
      do k = 2, n2/20 - 1
        do j = 2, 19
          do i = 2, n1 - 1
            a(i,j,k) = 2*b(i,j,k) - a(i,j,k) + c(i,j,k)*(b(i-1,j,k)
     &        + b(i+1,j,k) + b(i,j-1,k) + b(i,j+1,k) + b(i,j,k-1)
     &        + b(i,j,k+1) - 6*b(i,j,k))
          end do
        end do
      end do
      end
