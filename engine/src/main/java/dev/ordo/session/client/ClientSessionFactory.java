package dev.ordo.session.client;

/** Authenticates the clients of one site and opens their sessions. */
public final class ClientSessionFactory {}
