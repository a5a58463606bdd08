tidewright_library(simworld tw_platform)
target_include_directories(tw_simworld PUBLIC ${PROJECT_SOURCE_DIR}/tests)
