tidewright_library(job tw_field)
