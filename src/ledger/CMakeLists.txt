tidewright_library(ledger tw_store)
