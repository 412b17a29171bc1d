# The aggregator's upload path

An aggregator read every upload as soon as it arrived. With 6,000 hosts, the bodies then waited in
its heap for the relay, and the servers peaked at 1,966 MB. With uploads paced by the undecided
quorum writes, they peaked at 1,532 MB (one run of two rounds each, on 16 busy cores).
