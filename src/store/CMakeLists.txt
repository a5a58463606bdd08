tidewright_library(store tw_membership tw_job)
