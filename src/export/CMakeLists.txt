tidewright_library(export tw_job)
