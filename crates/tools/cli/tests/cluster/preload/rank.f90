! Creates each path that it reads, exclusively, and prints 0 if it could.
program rank
  implicit none
  character(4096) :: path
  integer :: unit, status
  do
    read (*, '(a)', iostat=status) path
    if (status /= 0) exit
    open (newunit=unit, file=trim(path), status='new', form='unformatted', iostat=status)
    print '(i0)', status
    flush (6)
  end do
end program
