tidewright_library(base spdlog::spdlog libxxhash.a libzstd.a Threads::Threads)
target_include_directories(tw_base PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
