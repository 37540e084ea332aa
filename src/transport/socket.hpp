// The socket calls that streams and datagrams share. Every socket is non-blocking and
// closed by fork and exec.
#pragma once

#include "base/file_descriptor.hpp"
#include "transport/endpoint.hpp"

namespace farheap::transport {

/// `type` is SOCK_STREAM or SOCK_DGRAM. Empty on failure, with errno set.
FileDescriptor open_socket(const Endpoint& address, int type);

/// For options that tune a socket, whose refusal is harmless.
void set_option(const FileDescriptor& socket, int level, int option, int value);

/// Returns the address with its real port. Throws InvalidArgument.
Endpoint bind_socket(const FileDescriptor& socket, const Endpoint& address);

/// Asks for datagram buffers of this size, and returns the receive buffer that the kernel granted.
std::size_t grow_buffers(const FileDescriptor& socket, int bytes);

}  // namespace farheap::transport
