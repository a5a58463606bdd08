tidewright_library(physics tw_job)
