find_package(Boost 1.81 REQUIRED)
tidewright_library(sums tw_job Boost::headers libzstd.a)
