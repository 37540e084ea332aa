farheap_test(bench_test farheap_bench)

# Scenarios pin themselves to the first CPUs that they may use. So the CPUs are cut into shares of
# five or more, and the scenarios of one share take turns.
include(ProcessorCount)
ProcessorCount(cpus)
math(EXPR shares "${cpus} / 5")
if(shares EQUAL 0)
  set(shares 1)
endif()

# Runs a scenario at a small size. It fails on a wrong answer or an error, and never on speed.
function(farheap_bench_test name)
  get_directory_property(earlier TESTS)
  list(LENGTH earlier index)
  math(EXPR share "${index} % ${shares}")
  add_test(NAME Bench.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/on_share_of_cpus.py ${share}
                                      ${shares} $<TARGET_FILE:farheap-bench> --longest-warm-up 3s
                                      ${ARGN})
  set_tests_properties(Bench.${name} PROPERTIES TIMEOUT 600 RESOURCE_LOCK cpus_${share} COST 100)
endfunction()

set(small --cap 32MiB --data 48MiB --cores 2)
set(short --seconds 1 --turnovers 0.5)
farheap_bench_test(MainJob main-job ${small} ${short} --servers 3
                   --rate 2e4,max,dependent-tasks@2e4,plain-threads@2e4,far@2e4,failure@2e4)
farheap_bench_test(MainJobInPipelines main-job ${small} ${short} --servers 3 --threads 2
                   --rate pipelines@max,stalled-pipelines@2e4,stalls@2e4,event-loops@2e4)
farheap_bench_test(MainJobOnLargeValues main-job ${small} ${short} --servers 3 --value 2KiB
                   --rate all-writes@2e4,dependent-batches@2e4,sleeping-threads@2e4,pause@2e4)
farheap_bench_test(MainJobInBursts main-job ${small} ${short} --servers 3 --rate write-bursts@2e4)
farheap_bench_test(MainJobOnMixedSizes main-job ${small} ${short} --servers 3 --rate mixed-sizes@2e4)
farheap_bench_test(MainJobBesideASlowServer main-job ${small} ${short} --servers 3
                   --rate stutter@2e4,slow-link@2e4)
farheap_bench_test(BulkLoad bulk-load ${small} --servers 3 --preallocate)
farheap_bench_test(Chase chase ${small} --servers 3 --seconds 0.5 --rate 2e4)
farheap_bench_test(LoneMiss lone-miss --data 256KiB --rounds 2)
farheap_bench_test(LoneMissWithoutUdp lone-miss --data 256KiB --rounds 2 --longest-datagram 0)
farheap_bench_test(MainJobInRam main-job --store ram ${small} --seconds 0.2 --rate 2e4)
farheap_bench_test(MainJobOnMemcached main-job --store memcached ${small} ${short} --servers 2
                   --rate max)
farheap_bench_test(Demo demo --cap 32MiB --data 48MiB --cores 2 --seconds 1)
farheap_bench_test(RollingRestart main-job ${small} ${short} --servers 3 --rate rolling-restart@2e4)
farheap_bench_test(DirtyStorm dirty-storm ${small} --servers 2 --seconds 1)
farheap_bench_test(PausedPool paused-pool ${small} --servers 2 --rate 2e4 --pause 1s)
farheap_bench_test(FullPool full-pool --data 32MiB --cores 2 --seconds 0.5)
farheap_bench_test(Failover failover --held-gb 0.04 --cores 2 --workers 1 --rate 2e4)
farheap_bench_test(CatchUp catch-up --cap 32MiB --data 32MiB --cores 2 --servers 3 --racks 3 --rate
                   2e4 --disk --absence stop --away 200ms)
farheap_bench_test(Repair repair --cap 32MiB --data 32MiB --servers 3)
farheap_bench_test(BigServer big-server --objects 50000 --workers 1,2 --peer-workers 2 --cores 2
                   --disk)
farheap_bench_test(Clone clone ${small} --servers 3 --rate 2e4 --transfers 2000 --before 100ms)
farheap_bench_test(ReaderRate reader-rate ${small} --rounds 1 --length 200ms)
farheap_bench_test(Readers readers --readers 6 --data 16MiB --budget 8MiB --phase 300ms)
farheap_bench_test(Redeploy redeploy --cap 128MiB --data 24MiB --cores 2 --servers 2 --rate 2e4
                   --before 200ms --after 200ms)
farheap_bench_test(Churn churn ${small} --servers 3 --seconds 1 --rate 2e4)
farheap_bench_test(MissRatio miss-ratio --budget 8MiB --data 16MiB --accesses 1e5
                   --workloads shifting,drifting)
set(features features --sizes 8,64KiB --threads 2 --scale 0.01 --servers 2)
farheap_bench_test(FeaturesOfPointers ${features} --groups pointers,heap)
farheap_bench_test(FeaturesOfMaps ${features} --groups maps,cache)
farheap_bench_test(FeaturesOfSequences ${features} --groups sequences)
farheap_bench_test(HotServer hot-server --clients 40 --rate 4000 --workers 2 --second-workers 1
                   --cores 1 --background-cores 1 --light --heavy 2 --data 8MiB --warm-up 0.2
                   --seconds 1)
farheap_bench_test(HotServerThin hot-server-thin --clients 10 --rate 1000 --cores 1 --keys 200
                   --warm-up 0.2 --seconds 0.5)
farheap_bench_test(HotSetMoves hot-server --clients 10 --rate 4000 --workers 1 --cores 1
                   --background-cores 1 --data 8MiB --warm-up 0.2 --seconds 1.2 --moves 2)
farheap_bench_test(HotStall hot-server --clients 10 --rate 2000 --workers 1 --second-workers 1
                   --spare-servers 1 --rebalance --cores 1 --background-cores 1 --data 8MiB
                   --warm-up 0.2 --seconds 1 --faults round_trip=3ms --stall 100ms)
farheap_bench_test(ServerCores server-cores --clients 2 --rate 2000 --workers 1 --second-workers 1
                   --cores 1 --background-cores 1 --data 4MiB --warm-up 0.2 --seconds 0.5)
farheap_bench_test(HotSockets hot-server --store sockets --clients 10 --rate 2000 --workers 1
                   --cores 1 --background-cores 1 --data 4MiB --warm-up 0.2 --seconds 0.5)
farheap_bench_test(HotMemcached hot-server --store memcached --clients 10 --rate 2000 --workers 1
                   --cores 1 --background-cores 1 --data 4MiB --warm-up 0.2 --seconds 0.5)
farheap_bench_test(ServerStore server-store --data 16MiB)
farheap_bench_test(ServerDisk server-disk --data 16MiB --threads 2)
farheap_bench_test(Scan scan --cap 32MiB --vector 64MiB --cores 2 --servers 2 --passes 1
                   --sort own)
farheap_bench_test(ScanBesideMainJob scan --cap 32MiB --data 32MiB --vector 32MiB --cores 2
                   --servers 2 --beside 2e4 --seconds 0.5 --passes 1)
farheap_bench_test(Containers containers --cap 128MiB --data 64MiB --cores 2 --servers 2
                   --elements 65536 --threads 2)
farheap_bench_test(Transfers transfers --cap 32MiB --data 24MiB --cores 2 --servers 2 --threads 2
                   --tasks 4 --seconds 0.2 --rounds 1)
farheap_bench_test(ServiceCalls service-calls --data 1MiB --budget 8MiB --terms 1000 --cores 2)
farheap_bench_test(OrderedMap ordered-map --data 1MiB --budget 8MiB --lookups 5000 --cores 2)
farheap_bench_test(DataFrame dataframe --cap 64MiB --data 48MiB --cores 2 --servers 3 --passes 1)
farheap_bench_test(DataFrameSpilling dataframe --spill --cap 64MiB --data 16MiB --cores 2 --servers 3
                   --passes 1)
farheap_bench_test(DataFrameBeside dataframe ${small} --servers 3 --frame 16MiB --beside 2e4
                   --seconds 1)
farheap_bench_test(FrameOperations frame-operations --rows 20000 --cap 32MiB --cores 2 --servers 2
                   --passes 1)
farheap_bench_test(Fleet fleet --servers 6 --capacity 4MiB --clients 3 --heaps 8 --heap-data 256KiB
                   --seconds 0.3 --patience 10s)
farheap_bench_test(BigHeap big-heap --objects 300000 --cap 48MiB --length 400ms --rate 2e4 --cores 2
                   --servers 4)
farheap_bench_test(Growth growth --budget 256MiB --objects 300000 --threads 2 --close)
foreach(shape list tree record unfollowed scan)
  farheap_bench_test(Shapes_${shape} shapes --shape ${shape} ${small} --servers 3 --seconds 0.2)
endforeach()
farheap_bench_test(Outgrow outgrow --servers 10 --capacity 8MiB --budget 8MiB
                   --coordinator-flags "--read-width=2 --scatter-width=2")
farheap_bench_test(CrowdedFleet fleet --servers 12 --capacity 4MiB --clients 2 --heaps 6
                   --heap-data 2MiB --spread 2 --crowd 0.8 --phases crowd,drain,join --patience 10s)
farheap_bench_test(Past past --threads 64 --accesses 10000 --budget 8MiB)
farheap_bench_test(SpeedUp speed-up --data 8MiB --few 1 --many 2 --length 100ms)
farheap_bench_test(SmallCalls small-calls ${small} --servers 3 --entries 50000 --rate 2e4
                   --length 500ms)

# The main job's faults again, with ordinary calls.
farheap_bench_test(MainJobInTasks main-job ${small} ${short} --servers 3
                   --rate tasks@2e4,tasks@max,sleeping-tasks+find-many@2e4,tasks+far@2e4,tasks+failure@2e4)
farheap_bench_test(TasksOnLargeValues main-job ${small} ${short} --servers 3 --value 2KiB
                   --rate tasks+all-writes@2e4,tasks+pause@2e4)
farheap_bench_test(TasksBesideASlowServer main-job ${small} ${short} --servers 3
                   --rate tasks+stutter@2e4,tasks+slow-link@2e4)
farheap_bench_test(RollingRestartInTasks main-job ${small} ${short} --servers 3
                   --rate tasks+rolling-restart@2e4)

farheap_bench_test(FleetInRacks fleet --servers 8 --racks 4 --disk --coordinators 3 --clients 3
                   --heap-data 256KiB --seconds 0.3 --phases rack,blackout --timeout 120s)
