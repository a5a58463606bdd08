# A small job runs on a sector of the cluster
