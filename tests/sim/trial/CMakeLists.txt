tidewright_library(simtrial tw_simcluster GTest::gtest ${NETCDF_LIBRARY})
