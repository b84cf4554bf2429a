c     Reads a whole array as one unformatted record.
      subroutine kernel(a, b, c, n1, n2)
      real a(n1, n2), b(n1, n2), c(n1, n2)
      open(9, status='scratch', form='unformatted')
      write(9) b
      rewind(9)
      read(9) a
      close(9)
      end
