// As droplets.cpp, but it reads the field after its jump, where no look-ahead can guess that.
#define READS_UPDRAUGHT true
#include "droplets.cpp"
