tidewright_library(job tw_dataset)
