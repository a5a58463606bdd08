tidewright_library(platform tw_base)
