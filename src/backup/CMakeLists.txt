tidewright_library(backup tw_client tw_export tw_deploy)
