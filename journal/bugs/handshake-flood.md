# handshake-flood: strangers' TLS handshakes ran on the thread that issues ticks
