tidewright_library(control tw_store)
