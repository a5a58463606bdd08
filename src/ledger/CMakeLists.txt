tidewright_library(ledger tw_store tw_sums)
