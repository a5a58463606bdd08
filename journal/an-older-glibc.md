# The bundle is edited to run on an older glibc
