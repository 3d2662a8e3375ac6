! A rank that writes a small file at each path that it reads, and then prints a line.
program writer
  implicit none
  character(4096) :: path, field = 'x'
  integer :: unit, status
  do
    read (*, '(a)', iostat=status) path
    if (status /= 0) exit
    open (newunit=unit, file=trim(path), form='unformatted')
    write (unit) field
    close (unit)
    print '(a)', 'closed'
    flush (6)
  end do
end program
