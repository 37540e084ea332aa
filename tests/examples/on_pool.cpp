// Runs a command against a pool of its own, and ends with the command's exit code.
#include <exception>
#include <iostream>

#include "cluster/child_process.hpp"
#include "cluster/local_cluster.hpp"

int main(int argc, char** argv) {
  using farheap::cluster::ChildProcess;
  try {
    const farheap::cluster::LocalCluster pool;
    ChildProcess command(
        {.command = {argv + 1, argv + argc}, .environment = pool.client_environment()});
    const int code = command.wait();
    if (code != 0) std::cerr << "on-pool: the command ended with code " << code << '\n';
    return code;
  } catch (const std::exception& error) {
    std::cerr << "on-pool: " << error.what() << '\n';
    return 1;
  }
}
