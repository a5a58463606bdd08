tidewright_library(simtrial tw_simcluster GTest::gtest)
