tidewright_library(field tw_base)
