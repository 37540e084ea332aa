farheap_test(sim_test farheap_sim)
