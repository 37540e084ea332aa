// The socket calls that streams and datagrams share. Every socket is non-blocking and
// closed by fork and exec.
#pragma once

#include <chrono>

#include "base/file_descriptor.hpp"
#include "transport/endpoint.hpp"

namespace farheap::transport {

/// `type` is SOCK_STREAM or SOCK_DGRAM. Empty on failure, with errno set.
FileDescriptor open_socket(const Endpoint& address, int type);

/// For options that tune a socket, whose refusal is harmless.
void set_option(const FileDescriptor& socket, int level, int option, int value);

/// Bounds the time between retransmissions, and between probes of a peer that takes no more. The
/// connection then ends after about 15 with no answer. False before Linux 6.15.
bool limit_probe_interval(const FileDescriptor& socket, std::chrono::milliseconds most);

/// Has a stream use BBR, where the kernel has it, in place of CUBIC or Reno. They take each lost
/// packet for congestion (journal/lossy-paths.md). Any other was somebody's choice, and stays.
void prefer_bbr(const FileDescriptor& socket);

/// Returns the address with its real port. Throws InvalidArgument.
Endpoint bind_socket(const FileDescriptor& socket, const Endpoint& address);

/// The address that a socket is bound to, with its real port. Throws InvalidArgument.
Endpoint endpoint_of(const FileDescriptor& socket);

struct Listening {
  bool shares_port = false;
  /// An address that is in use gives an empty descriptor, and no error.
  bool may_be_in_use = false;
};

/// A stream socket that listens there. Throws InvalidArgument.
FileDescriptor listen_at(const Endpoint& address, Listening how);

/// Asks for datagram buffers of this size, and returns the receive buffer that the kernel granted.
std::size_t grow_buffers(const FileDescriptor& socket, int bytes);

}  // namespace farheap::transport
