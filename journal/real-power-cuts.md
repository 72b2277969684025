# The chunk store under real power cuts

## The question

Does a study of 20M parameters keep every promise, and every saved step stay right, when the nodes' machines lose power at the upload peak and during the save, one at a time and all at once, and when the network between them is cut?

One machine cannot tell us. Its power losses are our own model of a file system, which undoes only the writes that went through our own disk interface, and its partitions are our own proxies.
Three replicas need a kernel and a disk each, and the sites and the record need one that stays up. So four machines are the fewest that can answer it.
