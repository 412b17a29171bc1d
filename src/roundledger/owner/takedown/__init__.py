"""Takes documents out of a run's dataset, and keeps them out of its successors'.

planner              the orders of `data exclude` and `data remove`
search               finds a document's bytes or tokens in a dataset
served_shards        shards that are downloaded where the owner lacks them
signed_removals      what `owner/` keeps of removals
shared_mirror        other runs that read the same mirror
fingerprints         hashes that recognize data at any offset
documents            what `owner/` keeps of exclusions
sealed_fingerprints  the encrypted copies of both on the aggregators
excluded_data        checks a new dataset against one run's exclusions
shared_text          accepts chunks that other documents share
ancestors            collects the exclusions of a new run's ancestors
"""
